# Health checks kept a mended backend out

- **Found by:** A model tester.
- **How it showed:** After a fault of 4 s, a sound backend got 3 of 1,500 clients, while monitors made 200 TCP checks a second.
- **Cause:** A server that closed after its client had closed counted as hanging up. Four such checks ended a trial before any client had lasted long enough to count as served.
- **Fix:** A connection that its client closes first, with no bytes either way, does not count at all. Only a balancer's word ends a trial. See [Blaming a server](../blaming-a-server.md).
- **Cost:** A failed trial lasts about 2 s, where it could end after four clients.
- **Test:** `tests/finds/health/test_health_checks_fail_every_trial.py`, and `Outcomes.*`.
