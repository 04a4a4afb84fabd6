# A member with a flipped bit served for ever

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** A controller with a good disk read from it, and refused every change or exited at each start.
- **Cause:** Nothing checked records against the head, or members against each other.
- **Fix:** The chain is checked before a start, at every read and once a minute, and heads are compared every 5 s. A member that fails is replaced. Controllers read only their own. See [refounding.md](../refounding.md).
- **Test:** `tests/finds/store/test_flipped_bit_in_database.py`.
- **Cost:** A few reads every 5 s.
