# Heirs reset nobody if a backend rebooted while its drain was held

- **Found by:** Reading, in 0.6.1.
- **Cause:** A held drain withheld every word about its backend, also the one that a boot is over. That word rests on the new boot's answers, and not on any order.
- **Fix:** Only the drain's own word is withheld.
- **Test:** `AHeldDrainSparesLiveConnectionsButNotThoseOfABootThatIsOver` in `tests/unit/control_word_test.cpp`. It has not been run on the real programs.
