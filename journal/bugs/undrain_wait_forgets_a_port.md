# `undrain --wait` forgot a port when the controllers restarted

- **Found by:** A model tester, on an early 0.5.0.
- **How it showed:** The controllers restarted during a deploy whose new build lacked one of two ports. The wait succeeded, and the backend read healthy.
- **Cause:** Only their memory held the ports that a backend had served.
- **Fix:** The ports are part of the controller's [recollection](../recollection.md), and controllers tell one another of them (`ServedDoors`): at a new port, and at each poll while the backend has a fault.
- **What failed:** The file alone. It is written once a second, and its test failed in CI when the first controller was killed 1.0 s after the port was added. That looked like a flaky test, but the answer was wrong, and with new disks it was wrong every time. Writing at once would only have narrowed the gap.
- **Cost:** Two datagrams between controllers for each poll of a backend that has a fault.
- **Test:** `tests/finds/cli/test_undrain_wait_forgets_a_port.py`.
