# A connected phone was refused once its gate had lost its process and its folder

- **Found by:** A reading of the fix for [restart_forgets_reprieve](restart_forgets_reprieve.md).
- **How it showed:** A phone's last ACK was lost, the seals turned, and a flood came. The gate then lost its process and folder, and a million more connections opened. The phone's cookie was void.
- **Cause:** Only the process and its file had the list of reprieves, which must be written again at each turn.
- **Fix:** The list is also in [the overflow's map](../overflow.md), which the next process takes over.
- **Test:** `AHandshakeOutlastsAFloodAndThenTheLossOfTheProcessAndItsFile` in `tests/unit/gate_seals_test.cpp`.
- **Cost:** 0.5 MB at the default size.
