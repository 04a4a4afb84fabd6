# A gate that could open no file reset phones

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With no descriptors for a second, 20 of 20 connected phones were reset.
- **Cause:** A sysctl that could not be read was taken for 0.
- **Fix:** A reading that fails throws, and the last value holds. Its twins are in [gate-outlives-its-host.md](../gate-outlives-its-host.md).
- **Test:** `tests/finds/host/test_gate_out_of_descriptors.py`.
- **Cost:** None.
