# A returning balancer undid later changes

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** Ten adds after a recovery were all lost when a balancer or a backup from before it came back.
- **Cause:** A recovery kept its epoch, so the old set's higher counter won.
- **Fix:** The first change after a recovery opens an epoch. If a balancer was silent then and brings a higher version, the changes since are made again on its set. See [refounding.md](../refounding.md).
- **Test:** `tests/finds/store/test_late_balancer_undoes_changes.py`.
- **Cost:** The counter skips a million. A backend that is carried over may get another id, and its drain begins again.
