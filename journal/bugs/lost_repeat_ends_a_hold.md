# A second late copy ended a drain's hold

- **Found by:** A model tester, on c9ce962.
- **Promise:** C1.
- **How it showed:** One backup brought a drain back, which was held. A later backup of that history, whose clock had been ahead, had a repeat of the drain. It was then no longer held, and kept its old deadline.
- **Cause:** A join held a drain only if its serial was new. A repeat keeps the serial, and this one was dated after the hold.
- **Fix:** A join renews any hold that it would end.
- **Test:** `TwoHistories.ALostRepeatOfAHeldDrainLeavesItHeld`.
