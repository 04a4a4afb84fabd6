# A client connects before the backend's firewall refuses it

- **Found by:** Reading. It was a stated exception in 0.6.0.
- **Promise:** C1.
- **How it showed:** A backend's firewall dropped one client's SYNs. That client's `connect` returned all the same. At the backend's own address it timed out.
- **Cause:** The gate answers a SYN with a cookie, and the firewall sees a handshake only once the client has finished its own.
- **Test:** `tests/finds/tcp/test_firewall_refuses_after_connect.py`.
- **What failed:** We [let the host itself answer](../experiments/host-answers-syns.patch) each SYN behind a firewall. The test then passed, and a new socket had its phone's round trip. But fakes reached the firewall too. With a limit of 100 SYNs a second and [about 1,000 fakes](../experiments/fakes_and_a_limit.py), 4 of 20 clients were served at their first SYN, where all 20 had been. The firewall's table grew from 45 entries to 592. Such sockets also have no stamps, and take no place under a cap.
- **Status:** Open. Nothing tells a fake SYN from a real one until it is answered, and a little traffic must not shut a service. Left to try: show the firewall each SYN only while it has no limit and there is no flood. That would serve bans alone.
