# A store from old disks reset the phones of a backend that had been added again

- **Found by:** A model tester, on c9ce962.
- **Promise:** B6, C1.
- **How it showed:** A backend was removed, added again and took 20 phones. Its balancer was cut off from the controllers, which came back on disks from before the second add. The add stayed lost though the gate was in their reach, and within a minute the gate reset all 20.
- **Cause:** No controller polls a gate that is no member, so the gate asks whether it has left. The notary judged that by the store alone. It doubted the store only if a balancer or an offer showed it to be behind, and the gate, which had never seen the new store, had offered nothing.
- **Fix:** The question carries the date of the gate's own entry, and a store with an earlier one gives no word. It polls that gate, which brings its copy in. Controllers also answer a gate's greeting with their newest head, as balancers do. That alone would have left a race between the word and the offer.
- **Test:** `tests/finds/store/test_old_store_resets_returned_backend.py`, and `DatedWord` in `tests/unit/control_word_test.cpp`, where no copy can travel.
