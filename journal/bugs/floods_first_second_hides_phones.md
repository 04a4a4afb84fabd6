# A phone that dials in a flood's first second is never greeted

- **Found by:** A model tester, on bd467ff, tracing the record check's "never greeted".
- **How it showed:** 20 to 40 of 40 phones whose last ACK was lost were not greeted in 36 s, in each of three runs. They dialled 0.5 s into 10,000 fake SYNs a second, whose options were unlike theirs. Dialling 2.5 s in, all were greeted.
- **Cause:** The flood spends the 2,000 saved notices in a quarter of a second. Rare options got notices of their own only once 500 of the flood's repeats were overdue, and the first is due after 1 s (`Reminders::allow_notices`). A handshake with no notice is never repeated.
- **Fix:** Options also count as a flood's once 500 SYNs of the last second have had them.
- **Test:** `tests/finds/handshake/test_floods_first_second_hides_phones.py`.
- **Status:** Fixed, but for up to a tenth of a second at the start of a flood that spends the notices between two ticks.
