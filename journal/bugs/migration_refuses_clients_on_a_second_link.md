# Clients on a second link pass for containers in a migration

- **Found by:** A model tester, in the fix for [new_container_meets_wrong_pool](new_container_meets_wrong_pool.md). It was never released.
- **Promise:** K8.
- **How it showed:** An older balancer's clients were on a backend's second link. Until the backend was added, 10 of 10 new calls hung.
- **Cause:** The gate took any caller with no router on its way for a guest, unless it was on the fleet's device.
- **Fix:** The process tells the programs every device that leads to no guest.
- **Test:** `tests/finds/paths/test_migration_refuses_clients_on_a_second_link.py`.
