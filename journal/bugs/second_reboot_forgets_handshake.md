# After two reboots, a phone that had not been accepted is never told

- **Found by:** A model tester, on bd467ff, in seeds 10402 and 10408 of the record check.
- **How it showed:** 20 of 20 phones without timestamps, whose last ACK was lost, were neither served nor reset once their backend had rebooted twice, in each of two runs. After one reboot all were reset. Phones that dial while stamps are off fare the same.
- **Cause:** [Such a phone's only evidence is its cookie](unaccepted_never_reset.md), and `answers_own_cookie` knows the seals of this boot and the last.
- **Fix:** The seals file lists the last three periods that earlier boots used, whichever boots those were. So three quick reboots forget nothing, and a stranger that every gate has denied still passes for 5 seals in 1,024, beside the 14 bits of the id.
- **What lost:** Three periods for each of two boots made that 8 in 1,024, and no such chance may get worse.
- **Cost:** 0.5.0 spent one of its three on the period after the file's. So a handshake is now forgotten if it began between the start of a 35-minute period and the file's write, and the host crashed before that write.
- **Test:** `tests/finds/handshake/test_second_reboot_forgets_handshake.py`.
- **Status:** Fixed.
