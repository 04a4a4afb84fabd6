# In a small pool, one boot passed for a power cut

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** By reading: a canary of one backend that booted from an old disk while the controllers were down got its full part.
- **Cause:** Unconfirmed backends were let in if they were over half of their own pool.
- **Fix:** They must be over half of the fleet too.
- **Test:** `ManyServices.OneUnconfirmedBootIsNoPowerCutHoweverSmallItsPool`.
- **Cost:** A service whose every backend has an unconfirmed boot takes no client until the controllers are back, if most of the fleet has not booted.
