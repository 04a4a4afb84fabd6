# A new gate reset a second service's clients under an old drain

- **Found by:** A model tester, in the fix for [second_migration_resets_phones](second_migration_resets_phones.md).
- **How it showed:** A gate was installed under an overdue drain, and reset all 20 connections at a second service's address. Those at the default service's stayed.
- **Cause:** Its first census began before it had a set, listed only the addresses in `fleet.toml`, and found the host empty.
- **Fix:** An empty census counts only if it listed every address that the gate has once it has caught up.
- **Rejected:** Counting only a census that began after that. A rebooted backend may take clients before it is confirmed, and its drain would then be held.
- **Test:** `tests/finds/drain/test_new_gate_overlooks_a_second_service.py`.
