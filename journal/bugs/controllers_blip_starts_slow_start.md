# A controller's brief cut puts a sound backend on a slow start

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** After a cut of 2 s between one controller and its gate, a backend got about 220 of 7,500 clients where 2,500 were due.
- **Cause,** by reading: `Leveller::follow` takes a gate for cold when this one controller finds it silent.
- **Test:** `tests/finds/balancer/test_controllers_blip_starts_slow_start.py`.
- **Status:** Open. No fix has been tried.
