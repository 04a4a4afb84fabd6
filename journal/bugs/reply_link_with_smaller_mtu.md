# Long replies were lost on a narrower way out

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With a reply link of 1,400 bytes, or a route with `mtu 1300`, 8 of 8 phones hung at their first long answer.
- **Cause:** TCP saw only `hover0`'s MTU, and nobody told it of the drop.
- **Fix:** The programs turn a segment that is too long into an ICMP "too big" for their own kernel. That was expected to cover routes too, and did not: `bpf_fib_lookup` gives a route's MTU only if it is locked. So the process also holds `hover0` to the MTU of the default route, or of the routes to the routers, down to 1,280.
- **Test:** `tests/finds/paths/test_reply_link_with_smaller_mtu.py`.
- **Cost:** One segment is sent twice for each phone's address, every 10 minutes. A narrower route to only some phones needs `mtu lock`.
