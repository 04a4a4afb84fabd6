# A backend that is added with a cap exceeds it

- **Found by:** A model tester, on 0.6.0.
- **Promise:** N12.
- **How it showed:** At 1,000 new connections a second, newcomers with a cap of 10 held up to 52.
- **Cause:** The gate let phones in as soon as the set arrived, but applied the cap at its next tick.
- **Fix:** It applies a new cap before it lets anyone in.
- **Test:** `tests/finds/placement/test_new_cap_comes_a_tick_late.py`.
