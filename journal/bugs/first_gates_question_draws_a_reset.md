# The first gate's question drew a RST that ended the second backend's connection

- **Found by:** A rare failure of [the paused gate's test](paused_gate_answers_after_its_drain.md). With a round trip of 0.1 s, it lost 2 or 3 phones of 200 in each of four runs.
- **How it showed:** Phones behind a Linux NAT lost their first SYN-ACK as their backend was drained, and connected to another. Those that then said nothing for a few seconds were reset, 14 to 16 of the 30 or so. It needs no fault.
- **Cause:** The first gate cannot know that its answer was lost, so it asks about the handshake with a bare ACK. The NAT follows the second answer, finds that segment out of its window, and leaves it to its own kernel, which answers with a RST.
  That has one number, the phone's first plus one. It fits the second backend's handshake too, and its socket until the phone has sent a byte.
- **Fix:** A balancer marks a SYN that it takes from a gate which had held it for 2.8 s or more. A bare RST with that SYN's number is then shown to every gate but the one that has it now.
- **Cost:** If such a phone really has gone, its second backend learns of it only once the mark has lapsed, after 130 s. That can hold up a drain.
- **Test:** `tests/finds/placement/test_first_gates_question_draws_a_reset.py`, and `ABareResetIsKeptOnlyFromAGateThatWasTheSecondToAnswer` in `tests/unit/balancer_inquiry_test.cpp`.

We rejected these by reasoning:

| Option | Why not |
| --- | --- |
| Ask nothing once another backend may have answered | A connected phone whose ACK was lost would never be greeted |
| Ask with an acknowledgement that is one short, so that the RST fits nobody | A phone that is still dialling resets that too, and a RST in mid-handshake can close its NAT's entry |
| Drop the RST | It is also what frees the first gate, whose drain would then last for minutes |

## A question between the copy and its answer

With that fixed, the paused gate's test still failed 3 runs of 30 on busy cores. In 35 more with a tap, one phone hung: the question had crossed its NAT in the 0.4 ms between the SYN's copy and the second backend's answer.
Linux takes a new SYN-ACK's number only if the last packet that it saw was the SYN. So the phone was connected to the second backend, and its NAT dropped all that it sent. We did not capture those three runs, whose phones were reset.

The hazard lasts for the round trip between the NAT and the fleet. Phones try at about whole seconds, and the gate asked at whole seconds too, or all at once when it woke.
From 2.5 s after its last answer, it now asks only from 0.4 to 0.8 s into a second (`wait_for_lull`). That delays such a question by up to 0.6 s. `OnceAnotherBackendMayAnswer…` in `tests/unit/gate_reminders_test.cpp` shows it.

## What is left

A phone whose tries fall elsewhere in the second can still meet a question, and so can one whose gate is too starved to keep time. The lab cannot delay packets beyond a NAT, so that has no test.

The balancer that gets the RST must have placed both copies, and still remember them. So a phone that has sent no byte is still reset by a question that comes after 130 s, or after its flow has moved to another balancer. The second test shows that, and is marked.
