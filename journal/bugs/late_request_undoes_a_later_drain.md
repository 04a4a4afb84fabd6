# A request that waited through a pause undoes a later drain

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** A client gave up on an `undrain` at a paused controller, and drained through another. The first woke, and the backend was active again.
- **Cause:** Without `as_of` or `Hover-Patience-Ms`, nothing said how old a request was.
- **Fix:** The kernel says when a request arrived (`TCP_INFO`). One that has waited 0.5 s, in a socket or for a quorum, is judged as of that moment, and gets 503 if a later request has changed the same thing. A retry whose `waited_ms` reaches back beyond the log gets 409. Requiring `as_of` would have broken the documented API.
- **Test:** `tests/finds/known/test_late_request_undoes_a_later_drain.py`, and `StoreLimits.ARetryThatIsOlderThanTheLogIsRefused`.
- **Cost:** Of two such requests for one field that both wait, the second must be sent again.
- **In the network:** A request is dated by its head, or by the connection's start if it came with the end of the handshake. Dating every first request so gave 503 to a prompt one on a connection that had been opened ahead, which a model tester found. On an open connection, a request that was held up whole for a second and one that was sent after a second's rest arrive alike, and the first must be refused while the second must succeed. Only the client can tell them apart, by `as_of` or the header. The marked case shows it. Format 1 has no dates to judge by.
