# One address that a gate cannot take shuts all its services

- **Found by:** Reading. It was a known issue of 0.6.0.
- **Promise:** N25.
- **How it showed:** With the kernel's refusal of one IPv4 address imitated, the gate took no IPv4 client of any service. We found no address that the API accepts and a real kernel refuses.
- **Cause:** `Wiring` counted a fault with one address as a fault of its family.
- **Fix:** A family fails only if the host has none of its addresses. `Tenancy` already opens no door at an address that the host lacks.
- **Test:** `tests/finds/health/test_one_address_shuts_every_service.py`.
