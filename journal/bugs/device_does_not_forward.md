# A device that did not forward went unnoticed

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** 21 of 150 phones without timestamps hung once they moved to that balancer.
- **Cause:** The probe enters by `hover-in`, and only the switch for all devices was read.
- **Fix:** The switch of the balancer's own device is read too. Having XDP hand frames straight to `hover-in` would need no switch, but would not help without XDP, and was not tried.
- **Test:** `tests/finds/withdrawal/test_device_does_not_forward.py`.
- **Cost:** None.
