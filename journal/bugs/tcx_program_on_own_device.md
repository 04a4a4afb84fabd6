# A tcx program on one of the gate's own devices hangs connections

- **Found by:** A model tester, on 0.5.0, as what remains of [filter_on_own_device_hides_gate](filter_on_own_device_hides_gate.md).
- **How it showed:** With a program that only returns `TCX_PASS`, 12 of 12 connections hung if it saw replies on `hover0`, and 8 of 8 uploads if it was on `hover-merged`. On the other side of `hover0` it kept the backend out of service.
- **Cause:** The gate looked for such programs only after a miss on the fleet's device.
- **Fix:** Each place has [evidence of its own](../gate-wiring.md#programs-that-hide-the-filters).
- **Cost:** The gate goes first only while its process runs, as the manual says.
- **Test:** `tests/finds/host/test_tcx_program_on_own_device.py`.
