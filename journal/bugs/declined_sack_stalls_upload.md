# An upload crawls where the host declines the SACK that its gate agreed to

- **Found by:** A model tester, on 0fbe7ef, in random mixes of host settings on a lossy path.
- **Promise:** C7 and C10 in spirit. It costs only delay, which is not promised.
- **How it showed:** Four phones without timestamps each sent 300 kB over a round trip of 20 ms, and lost every twentieth segment. That took 19.8 s if the backend had a firewall and `tcp_syncookies=2`, or a rule that strips the SACK option from SYNs. It took 0.8 s on plain Linux with the same settings, and behind a gate with `tcp_sack=0`.
- **Cause:** The gate offers SACK by the host's sysctl alone (`agreed_options` in `src/packet/gate/handshake/handshake.hpp`). In a splice the host can still decline it, as its cookie must without timestamps. The splice makes up for a declined window scale, but not for this. A phone that expects SACK blocks does not count bare duplicate ACKs, so it waits for its timers.
- **Wrongly guessed:** That the first two slow uploads were only the losses' doing. Their sockets showed `sack` at the phone and none at the server.
- **Test:** `tests/finds/tcp/test_declined_sack_stalls_upload.py`.
- **Fix:** Health probes offer SACK, with and without timestamps in turn, and the gate offers each kind of phone SACK only if the host's last answer of that kind did (`SegmentLimits`). Both cases of the test now end in under 7 s, where no upload had ended in 30 s.
- **Limit:** The SYN-ACK leaves before the host has seen that phone's SYN. So a rule that strips the option from some sources only, or a SYN queue that overflows between two probes, still gives one phone slow uploads.
- **Not done:** Learning the window scale in the same way. A cookie has no room to say which scale was announced, and a 0.5.0 gate would read every such window by the wrong one after going back.
