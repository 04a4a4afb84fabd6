# With many former backends, adds stall every controller

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** With 101,500 former backends, 29 of 30 concurrent adds failed, and so did a `weight` beside them.
- **Cause:** An add that reused an id made the view read every former member again.
- **Fix:** A member outranks every former holder of its id, so the view takes it in place.
- **Second cause:** With twelve tests on four cores, the `weight` still took 3.1 to 4.3 s in three of six runs. A profile showed one such reading, of 0.2 s, in a draft. A draft that lost a race, a refusal and a dry run all left the view ahead of the store, and undoing an add reads every former member. A draft now goes on from the last committed view.
- **Test:** `tests/finds/changes/test_former_backends_stall_changes.py`, and `Drafts.OneThatIsGivenUpIsNotUndoneByReadingEveryMember`.
