# A phone that its NAT has forgotten is not told

- **Found by:** A model tester.
- **How it showed:** A NAT gave 20 idle phones new ports. Plain Linux resets such a phone at once. Behind the fleet they retransmit until they time out.
- **Cause:** A reset needs evidence that some backend opened the connection, and none opened this 5-tuple.
- **Fix, for clients with stamps:** If a segment that nothing speaks for comes again, its balancer tries the echo under all 65,536 ports (`balancer/resets/former_ports.cpp`). It looks for one under which the echo is the stamp of a gate that claims that 5-tuple, and asks that gate whether the segment's numbers are its connection's. If so, that gate resets the client at its new port. All 20 are now reset within about 2 s.
  A stranger would have to match a stamp, a claim and both numbers of a connection from its own address. No message is new, so gates of 0.6.0 take part.
- **Cost:** A search takes a quarter of the ports in each tick that is on time, so a balancer tells 25 clients a second. A flood that repeats its fakes can use that up, but can take no more CPU.
- **What is left:** A client without stamps, or with a new address, or whose server has closed the connection meanwhile. Every kind of evidence is keyed by the flow's hash, which the new port changes. The stamp's check and the cookie's mask then read as noise, and no claim, entry or grave is found.

  | Tried on paper | Why not |
  | --- | --- |
  | Reset when every gate has said no | A live connection looks the same if it is on a server that has yet to join the fleet, as in a migration, or on one that left it. So does every fake ACK, whose RST would go to the forged address |
  | The same, but only for a flow that has kept coming for 15 s | That phone counts as broken already, and fakes that come once draw nothing. But a flood can repeat itself, and a backend that a lost store has dropped from the set would lose connections that promise 1 covers |
  | Try the stamp under each of the 65,536 ports | A stamp has 24 bits. With 1,800 backends, seven ports pass for any timestamp |
  | Look the socket up by its two numbers | That needs a second copy of every socket's numbers, kept current, and a question to every gate |
  | The same, now that [wills](../wills.md) are that copy | Nothing in the packet says whose will to search, so each unknown ACK still costs 1,800 questions. A balancer's 20,000 a second would tell 11 phones, and 11 fakes would use them up |

- **What helps:** Keepalives that are more frequent than the NAT's timeout, and a `TCP_USER_TIMEOUT` on the phone.
- **Test:** `tests/finds/tcp/test_nat_forgets_phone.py`, whose case without timestamps is marked, and `NewPort.*`.
- **Status:** Open for those clients.

## Two runs

We built [a reset for any flow that keeps coming](../experiments/reset-what-all-deny.patch) for 3 s, if no member claims it and a quorum vouches for the set. All 20 clients without stamps were then told.
But we also sent a live server's 20 connections to the balancers for 9 s before it was a member. All 20 were reset, and without the patch all 20 went on.

In one run a NAT has given the client a new port. In the other, the client's server is up and holds the connection, but is no member: it has yet to be added, or the controllers have lost their disks and will get it back from a backup.
Every node sees the same packets and the same set. In the second run the connection goes on as soon as that server is added, which may be at any time, so no wait is long enough.
Nor can the rule be switched off for such times, since no node knows that an operator is about to add a server. A reset there breaks the first promise, and a client that must time out is the lesser harm.
- **In a later trial** by a model tester, 120 of 120 clients were reset within 3.3 s, through a gate's restart and a silent gate. But of 600 on two balancers, 11 were untold after 45 s. The queue of 64 was the suspect, but see below.

## Two phones in one cell

- **How it showed:** In CI the test once failed with 18 clients reset and 2 silent after 15 s.
- **Cause:** To tell that a segment has come again, a balancer kept one name in each of 16,384 cells. Two phones that shared a cell and repeated in step pushed each other out, so neither was ever searched for. They got free only if their order changed. With 20 phones on three balancers, a pair shares a cell in one run of 260.
- **Fix:** The same memory is now 2,048 buckets of eight names, and the oldest goes first.
- **Test:** `NewPort.PhonesThatRepeatInStepAreAllTold`, in which 8 of 300 were never told before. With the old rule and only 32 cells, the lab's test failed 5 runs of 11, three of them with just 2 silent. With the real size, 10 runs of 240 phones and 30 s all passed, so in a lab most pairs do get free.
- **What is left:** Only 64 clients wait for a search at each balancer. The others need another retransmission, and those grow rarer. Shared cells would catch about 11 of that trial's 600, but the queue may have had a part, and we did not repeat it.
