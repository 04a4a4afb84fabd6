# A forgotten removal is undone, and an old copy is dropped whole

- **Found by:** Reading the code.
- **How it showed:** A copy from a history that had parted before a forgotten removal made that backend active again. A copy from before the removal was refused, with any lost drain or weight that it held.
- **Cause:** A row that the store lacks looks the same whether it was removed and forgotten, or added unseen. The join guessed the second for a later copy, and the first for an earlier one.
- **Fix:** Such a backend or service of a later copy comes back `HELD`: it gets no new clients, none is reset, and the operator decides. From an earlier copy the store takes the blocks and every row that it has too, since dates order those. The rest is still refused, and named as `TOO OLD`. Holding that as well would bring back thousands of removed backends with each gate that returns after a long rest.
- **Test:** `ForgottenRemoval.IsNotUndoneByAHistoryThatPartedBeforeIt`, which had demanded the guess that the backend is gone, and `Recovered.ACopyFromBeforeTheHorizonStillBringsItsChangesToOtherBackends`.
