# A phone that dialled again from the same port never left an ill backend

- **Found by:** A model tester, on the work for 0.5.0.
- **Promise:** H3, H4.
- **How it showed:** A firewall shut one backend off, and it was left out. Its phones gave up and dialled from the same ports: 42 of 42 could not connect in 20 s, with or without timestamps. From other ports all did.
  0.4.0 passes.
- **Cause:** `offer_syn()` offers a SYN to any claimant that is not silent, whatever its health. The gate gives it to the old socket, and so never bounces it.
- **Test:** `tests/finds/health/test_reused_port_sticks_to_ill_backend.py`.
- **Fix:** A SYN that still comes after 4 s goes by the table. Such a phone connects that much later.
