# A request that was held up undoes a later drain

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** A client gave up on an `undrain` at a paused controller, and drained through another. The first woke, and the backend was active again. A network that held the request up did the same.
- **Cause:** Without `as_of` or `Hover-Patience-Ms`, nothing said how old a request was.
- **Fix:** Such a request counts from the earliest that it can have been sent, which is its connection's start or last response. If that is 0.5 s ago, it is judged by how far the controller had read the store then, and gets 503 if it would alter anything later. Format 1 does not record all that a request named, so any later record counts there.
- **What failed:** Dating it by its arrival (`TCP_INFO`) missed a request that was held up whole. That arrives just like one that was sent after a rest, so one of the two must be answered wrongly, and a refusal is the lesser harm. Turning its age into a date by the wall clock also missed a change by a controller whose clock was a second behind.
- **Not built:** Asking the client's kernel whether it still waits, by an interim response. A proxy would answer for it. Requiring `as_of` always would have broken the documented API.
- **Test:** `tests/finds/changes/test_late_request_undoes_a_later_drain.py`.
- **Cost:** A client that keeps a connection must retry once if another connection has changed the same thing since its last response. With `as_of` it need not.
