# A pool that was only crowded gave its clients to a canary

- **Found by:** A model tester, in [a fix](cap_strands_phones_beside_room.md) before it was released.
- **How it showed:** Under `--balance connections`, with roomy caps and a surge, a canary of 1% got 2,460 of 3,000 clients.
- **Cause:** Twelve refusals were taken for a full pool. But gates also refuse while they are over their bounds, and a bounce does not say why.
- **Fix:** A SYN leaves a pool that way only under `--balance weight`. Having gates say why would not help while some run 0.6.0.
- **Test:** `tests/finds/placement/test_crowded_pool_floods_its_canary.py`.
- **Cost:** Under the other policies, a burst can still connect more clients to a capped pool than it has places for, until the next poll. `test_second_capped_pool_strands_phones.py` has a marked case of that.

## An attempt at that case

In `../experiments/bounce-says-cap.patch` a gate marks the bounces that are for its cap, in a word of the label that nobody reads. Only those take a SYN out of its pool, under any policy, and a gate of 0.6.0 just never marks one.
The marked test still failed 5 runs of 5, with 15 to 30 of 120 phones left waiting.

By our reading, a gate that is over its bound books no place until a SYN's last round, when it must answer. A burst's SYNs reach that round together, so the gate was not full in any round in which it could have said so.
A fix would need a round after the last, and the label has no room to count one.
