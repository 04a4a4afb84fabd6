# A distant controller never rejoined

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** At 200 ms from the others, one that had lost its disk stayed out for ever.
- **Cause:** Calls to a peer's etcd had 500 ms, which a new TLS connection did not fit, and a timeout closed the connection.
- **Fix:** They have 3 s, and changes of members 4 s. So that this does not slow a recovery, only a peer that reports a quorum is asked.
- **Test:** `tests/finds/store/test_far_controller_never_rejoins.py`.
- **Cost:** A paused peer delays each step of a start by 3 s.
