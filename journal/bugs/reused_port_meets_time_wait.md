# A hardened backend hung a phone whose port was in TIME_WAIT

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With `tcp_rfc1337=1` and a rule against tiny segment sizes, 20 of 20 phones heard nothing for up to a minute.
- **Cause:** The SYN by which the gate ends a TIME_WAIT announced a size of 0.
- **Fix:** It announces 1,220. See also [own_syn_shuts_phone_out.md](own_syn_shuts_phone_out.md).
- **Test:** `tests/finds/handshake/test_reused_port_meets_time_wait.py`.
- **Cost:** None.
