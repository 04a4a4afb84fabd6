# One source's fragments crowded out everyone's

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** Under 100,000 a second, 2 to 7 of 30 phones lost four tries running.
- **Cause:** All sources shared one budget and 512 places.
- **Fix:** Sources hash to 256 shares of 80 fragments a second, which come before the common budget, and a source with 32 places pushes out only its own. Still open: a flood from very many addresses.
- **Test:** `tests/finds/floods/test_fragment_flood_stalls_phones.py`.
- **Cost:** Up to 20,000 more fragments a second for the control thread.
