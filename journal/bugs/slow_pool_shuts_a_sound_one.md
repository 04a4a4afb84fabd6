# A slow one-way pool had a sound one left out

- **Found by:** A model tester, in [the comparison of pools](canary_that_hangs_up_stays.md). No release had this bug.
- **How it showed:** Two pools shared clients that leave notes. One took 3 s over each, and the other was left out as hanging up: 86, 86, 523 and 505 clients.
- **Cause:** A connection that lasts counts as served, and a pool slows down as one.
- **Fix:** Only a pool whose servers reply can put another behind. Each gate learns that from one lasting connection in each 0.1 s.
- **Cost:** That look at a socket. A faulty canary of a service that never replies stays in, as on 0.6.0.
- **Test:** `tests/finds/health/test_slow_pool_shuts_a_sound_one.py`.
