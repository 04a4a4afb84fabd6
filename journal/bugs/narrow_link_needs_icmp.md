# Long answers hang on a narrow link if the firewall drops ICMP

- **Found by:** A model tester, on 0.5.0 before its release.
- **Promise:** C1, C10.
- **How it showed:** A backend's replies left by a device with an MTU of 1,400, and its firewall dropped ICMP. It read as healthy, and all 4 phones that asked for 20 kB hung. Callers on the same link that passed no gate were served. A route with `mtu lock` did the same, and so did `net.ipv4.ip_no_pmtu_disc=2` in place of the firewall, for IPv4.
- **Cause:** TCP sees only `hover0`'s MTU. `Wiring::room` follows a route's own MTU, but not its device's. So TCP learns of that only from `refuse_as_too_big`, whose ICMP error passes the firewall as if it came from the phone.
- **Fix:** `hover0`'s MTU follows that route's device too.
- **Cost:** A narrower route to only some phones still needs the ICMP error.
- **Test:** `tests/finds/paths/test_narrow_link_needs_icmp.py`.
