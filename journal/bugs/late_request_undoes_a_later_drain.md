# A request that waited through a pause undoes a later drain

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** A client gave up on an `undrain` at a paused controller, and drained through another. The first woke, and the backend was active again.
- **Cause:** Without `as_of` or `Hover-Patience-Ms`, nothing said how old a request was.
- **Fix:** The kernel says when a request arrived (`TCP_INFO`). One that has waited 0.5 s, in a socket or for a quorum, is judged as of that moment, and gets 503 if a later request has changed the same thing. A retry whose `waited_ms` reaches back beyond the log gets 409. Requiring `as_of` would have broken the documented API.
- **Test:** `tests/finds/known/test_late_request_undoes_a_later_drain.py`, and `StoreLimits.ARetryThatIsOlderThanTheLogIsRefused`.
- **Cost:** Of two such requests for one field that both wait, the second must be sent again. A delay in the network, or in format 1, is still seen only through the header or `as_of`.
