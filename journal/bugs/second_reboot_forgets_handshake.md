# After two reboots, a phone that had not been accepted is never told

- **Found by:** A model tester, on bd467ff, in seeds 10402 and 10408 of the record check.
- **How it showed:** 20 of 20 phones without timestamps, whose last ACK was lost, were neither served nor reset once their backend had rebooted twice, in each of two runs. After one reboot all were reset. Phones that dial while stamps are off fare the same.
- **Cause:** [Such a phone's only evidence is its cookie](unaccepted_never_reset.md), and `answers_own_cookie` knows the seals of this boot and the last.
- **Fix:** None yet. Each further boot that a gate remembers makes a stranger likelier to pass.
- **Test:** `tests/finds/record/test_second_reboot_forgets_handshake.py`.
- **Status:** Open.
