# A backend that reached only a few clients stayed, in a flood or if it had never done better

- **Found by:** Reading [the rules of blame](../blaming-a-server.md). No release had this bug.
- **How it showed:** A backend's replies had only ever reached a monitor. It stayed in, and its share of the clients could not connect.
- **Cause:** Unfinished handshakes counted only against a door's own past, and only while SYNs came at the usual rate.
- **Fix:** They also count once a balancer has found the backend behind for 2 s, with no more than a sixteenth of its pool. In five runs of 1,400 calls at 100 a second, 222 to 251 clients went unanswered.
- **Cost:** An outsider who floods the service, and who finishes more handshakes than all its real clients on the other backends, can have that sixteenth left out, or one backend of a small pool.
- **Test:** `tests/finds/health/test_mute_backend_without_a_past_stays.py`, `Laggards.OneIsLeftBehind...` and `Outcomes.ADoorThatIsLeftBehind...`.
