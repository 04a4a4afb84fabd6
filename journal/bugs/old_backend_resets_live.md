# A port's last backend reset its next connection

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** Devices that dialled again with the same port and first number: 13 to 18 of 120 were reset at once, and 28 to 48 of 50 when the balancers restarted.
- **Cause:** Neighbouring backends' cookies lay close together, so the new connection fitted the old one's grave. An entry led there, or the grave won the lookup.
- **Fix:** A grave ranks below every socket and handshake, and a gate bounces what an entry brought to one. See [Ranking evidence](../ranking-evidence.md). The test already passed with 0.5.0's cookies, which lie far apart; `ReusedPort` in the unit tests shows the ranking.
- **Test:** `tests/finds/lookups/test_old_backend_resets_live.py`.
- **Cost:** A reset for a phone without stamps takes a lookup, and so needs the gate's process.
