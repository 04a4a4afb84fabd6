# A one-way pool whose clients stay kept a faulty server

- **Found by:** A model tester.
- **How it showed:** Clients of a server that never replies stay for a second, and one server that hangs up on them was never left out: 369 of 1,200 clients failed, against 85 on 0.6.0. No release had this bug.
- **Cause:** Every ending without a word made a door one-way, however long the connection had lasted.
- **Fix:** [Only brief connections do](common_hang_up_hides_a_faulty_server.md).
- **Cost:** None.
- **Test:** `tests/finds/health/test_one_way_pool_keeps_a_faulty_server.py`.
