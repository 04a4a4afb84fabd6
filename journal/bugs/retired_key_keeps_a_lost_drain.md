# A gate went on obeying a lost drain whose key was retired

- **Found by:** The model that wrote the records, on c9ce962.
- **Promise:** K4.
- **How it showed:** A node kept a copy that the store had lost, and the keys were rotated before it could offer it. It then offered the copy until its restart, and a gate refused phones though the set called it active.
- **Cause:** No controller can verify such a copy, so none ever supersedes it.
- **Fix:** The node gives it up, as it would at a restart, and says so in its log. A set of format 1 is given up too, with no line.
- **Test:** `CopyExchange.ACopyThatNoControllerCanVerifyAnyMoreIsGivenUpAloud`.
