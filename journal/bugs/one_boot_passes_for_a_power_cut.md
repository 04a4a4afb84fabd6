# In a small pool, one boot passed for a power cut

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** By reading: a canary of one backend that booted from an old disk while the controllers were down got its full part.
- **Cause:** Unconfirmed backends were let in if they were over half of their own pool.
- **Fix:** They must be over half of the fleet too.
- **Test:** `ManyServices.OneUnconfirmedBootIsNoPowerCutHoweverSmallItsPool`.
- **Cost:** In a small pool, the backends that have not booted may carry more than twice their shares until the controllers are back.
- **Status:** A port that has [no other backend](rebooted_pool_gets_no_clients.md) still uses an unconfirmed one.
