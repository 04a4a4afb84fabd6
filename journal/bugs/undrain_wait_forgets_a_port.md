# `undrain --wait` forgot a port when the controllers restarted

- **Found by:** A model tester, on an early 0.5.0.
- **How it showed:** The controllers restarted during a deploy whose new build lacked one of two ports. The wait succeeded, and the backend read healthy.
- **Cause:** Only their memory held the ports that a backend had served.
- **Fix:** The ports are part of the controller's [recollection](../recollection.md).
- **Test:** `tests/finds/operator/test_undrain_wait_forgets_a_port.py`.
