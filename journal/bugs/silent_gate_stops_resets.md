# One silent gate stops the resets of phones without stamps

- **Found by:** A model tester, by reading 0.4.0. The journal had admitted it.
- **How it showed:** With one other backend down, 20 of 20 phones of a rebooted backend were not reset in 15 s. With it up, all were. [Those with stamps](silent_gate_stops_stamped_resets.md) now are.
- **Cause:** An orphan is reset only once every member has said that it is not theirs, and a silent member may have opened the 5-tuple's next connection.
- **What failed:**

  | Tried | Why not |
  | --- | --- |
  | A phone that is older than the gate's silence cannot be that gate's | A packet does not show its age. Only its numbers tie it to the old connection |
  | A tracking entry that fits both numbers stands in for the silent gate's no | It was built, passed the test, and was taken out. A device that redials from the same port and first number fits the old entry once in 11,000, and up to once in 1,024 between gates with neighbouring ids. It would be reset while alive |
  | A SYN voids that entry | The SYN may pass another balancer, while the old gate is down |

- **Why the disk cannot supply the proof:** A grave names one connection because it holds both numbers as they were at the end. A crash leaves no time to write those, and they move with each packet.
  A file could hold the numbers of its last writing, which fit a phone that has been idle since. That would need a census with numbers and a new format, and has not been built.
  A phone that has spoken since fits only within a window, which is the chance that the second row was taken out for.
- **Why it was left:** Without such proof, the packet is the same whether the silent gate holds the 5-tuple's next connection or not. The wait ends when that gate answers or is removed. A wrong reset is for good.
- **Fix:** The backend's [heirs](../wills.md) hold its connections' numbers, and need no other gate's answer.
- **Test:** `tests/finds/resets/test_silent_gate_stops_resets.py`.
- **Status:** Fixed.
