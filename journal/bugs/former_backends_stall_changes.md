# With many former backends, adds stall every controller

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** With 101,500 former backends, 29 of 30 concurrent adds failed, and so did a `weight` beside them.
- **Cause:** An add that reused an id made the view read every former member again.
- **Fix:** A member outranks every former holder of its id, so the view takes it in place.
- **Status:** Narrowed, and still marked. No add failed in six runs with twelve tests on four cores, but in three of them the `weight` took 3.1 to 4.3 s, against a limit of 3 s. That was not traced.
- **Test:** `tests/finds/control/test_former_backends_stall_changes.py`.
