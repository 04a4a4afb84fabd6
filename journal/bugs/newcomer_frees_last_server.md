# A newcomer lets a port's last server go

- **Found by:** A model tester, by reading the capacity rules.
- **Promise:** A7.
- **How it showed:** One backend of three served port 8883. An unforced `apply` put a new backend in its place, whose server lacked that port. It exited 0, and none of 20 new phones connected. Without the newcomer in the list, it was refused.
- **Cause:** `check_last_server` counts a backend of which nothing is known as serving every port. A newcomer is always one, so an `apply` that adds any address is never held to the rule.
- **Fix:** A backend that comes with the change counts as one that may serve, like a silent one, so it stands in for none that is known to.
- **Cost:** An `apply` that replaces all of a port's servers needs `--force`, or two steps.
- **What that left:** A member that no controller has heard from yet still counts as serving, so that `add` and then `drain` works at once.
- **Second fix:** If the rule depends on such a member, the controller polls it at once and rules again, for up to 1 s. After that it counts as silent. Waiting for every unheard member would have delayed each drain after the `add` of a dead host.
- **Test:** `tests/finds/changes/test_newcomer_frees_last_server.py`.
