# Going back to 0.3.0 lost a port

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** No phone could connect to a port that `hover settings` had added, once the gates had gone back.
- **Cause:** 0.3.0 reads the service and the MTU from `fleet.toml`, which later releases ignore, and no step brought it up to date.
- **Fix:** The manual's first step writes the settings in force into every host's file. Our first try emptied them all when `hover settings` failed, so it now does nothing then.
- **Retired:** From 0.6.0 on, programs of 0.3.0 and 0.4.0 cannot run in the fleet, so this cannot happen. Its test was `tests/finds/operator/test_going_back_drops_a_port.py` at 63c55b6.
- **Cost:** The step needs `jq`.
