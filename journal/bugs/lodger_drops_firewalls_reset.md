# A gate on a balancer's host drops its firewall's reset

- **Found by:** A model tester, in the first form of [this fix](lost_diverter_resets_other_backends_phones.md). 0.6.0 did not have it.
- **Promise:** C4.
- **How it showed:** The host's firewall banned a connected phone with `reject with tcp reset`, and the phone hung.
- **Cause:** That RST comes from no socket, and a connection that is open has no grave.
- **Fix:** A RST also leaves if its connection is on the list of the living.
- **Test:** `tests/finds/own_calls/test_lodger_drops_firewalls_reset.py`.
