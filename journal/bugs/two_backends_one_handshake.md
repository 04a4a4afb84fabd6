# Two backends answered one handshake

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After an undrain between slow phones' two SYNs, 33 of 60 behind a NAT were reset or silent.
- **Cause:** Each copy went by the table of its moment.
- **Fix:** A copy is first offered to the gate that had the first. See [Ranking evidence](../ranking-evidence.md), which lists what is left.
- **Test:** `tests/finds/placement/test_two_backends_one_handshake.py`.
- **Cost:** 4 MB, and a cache miss for each SYN. A phone whose backend has just lost its way back is moved up to 4 s later.
