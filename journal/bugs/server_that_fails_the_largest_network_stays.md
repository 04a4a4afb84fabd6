# A server that hung up on one large network stayed in

- **Found by:** A model tester, in [a fix](garbage_shuts_a_sound_backend.md) that no release had.
- **How it showed:** Four clients in five were behind one NAT, and one server hung up on them. In three runs of six it stayed, and failed about 209 of the last 800 clients, against 6 on 0.6.0.
- **Cause:** The fix gave that NAT one voice, as it did an outsider.
- **Fix:** It was taken back, since the old bug fails no client.
- **Test:** `tests/finds/health/test_server_that_fails_the_largest_network_stays.py`.
