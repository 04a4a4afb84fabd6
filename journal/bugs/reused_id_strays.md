# A crashed backend's packets went to its successor

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** In a fleet that had used up its ids, the bytes of 20 of 20 phones of a crashed backend reached the next backend to be added.
- **Cause:** An abandoned id was [given away last](../id-reuse.md), but however fresh.
- **Fix:** It rests for three hours, which outlasts TCP's retransmissions and default keepalives. Until then `add` gets 409 and says what to do. The rest is timed by the controller's own monotonic clock from when it saw the entry, since no wall clock may decide anything.
- **Test:** `tests/finds/lookups/test_reused_id_strays.py`, and `Controllers.IdOfALostBackendIsGivenAwayOnlyAfterItsRest`.
- **Cost:** A fleet whose every spare id is abandoned takes no new address for three hours, or for three after its controllers restart, unless the API's `force` is given.
