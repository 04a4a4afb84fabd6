# A repeated SYN-ACK meets another backend's answer

- **Found by:** A model tester.
- **How it showed:** Phones behind a Linux NAT heard nothing for 5 s as they dialled, and a backend was added meanwhile. No node failed. Of 90 that then connected, 78 were reset or hung with a round trip of 0.4 s, and 29 with one of 0.1 s.
- **Cause:** A gate repeats its SYN-ACK after 1, 3, 7 and 15 s (`Reminders::repeat`), which is just when a phone that doubles its timeout repeats its SYN. A balancer keeps copies together for only 3.6 s, so it gives the try at 7 s to the table's new choice and offers it to nobody (`is_past_offers`). The two answers leave within 0.1 s of each other. The phone follows the first and the NAT the second.
- **Fix:** From 2.5 s after its last answer, a gate asks with a bare ACK, as a draining one does. That connects nobody, and a phone that is still dialling has its own next try. [Such a question has two hazards of its own](first_gates_question_draws_a_reset.md).
- **Test:** `tests/finds/placement/test_repeated_answer_meets_a_second.py`.
