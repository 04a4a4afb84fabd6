# A balancer ran out of numbers for doors

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** With 1,024 services of 16 ports the last port took no IPv6 client. After one `apply` gave 600 services new addresses, the last of them took none.
- **Cause:** One number stood for a closed door, which left one too few. New doors took their numbers before the old gave theirs back.
- **Fix:** That role went to a number that the table never holds, and old doors leave first.
- **Test:** `tests/finds/changes/test_door_numbers_run_out.py`.
- **Cost:** None.
