# `add --wait` forgot the ports of a removed backend

- **Found by:** A model tester, on 7e18cb0.
- **How it showed:** A deploy went by `remove --wait` and `add --wait`, and the new build lacked one of two ports. The wait succeeded. By `drain` and `undrain` it failed, and named the port.
- **Cause:** `GateWatch::set_backends` forgot what a gate served when its address joined again.
- **Fix:** It keeps the ports for an hour after the removal, across [restarts](../recollection.md) too.
- **Cost:** A host that comes back within the hour with fewer ports on purpose reads as ailing until the hour is over, as after an `undrain`. It still gets phones on the others.
- **Test:** `tests/finds/cli/test_add_wait_forgets_a_port.py`.
