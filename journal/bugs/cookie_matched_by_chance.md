# A crashed backend's phone was taken over in mid-stream

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** A phone without timestamps had numbers that passed for another backend's cookie. Its own backend crashed and was removed. After a SYN flood the other accepted it, and answered its next message.
- **Cause:** A cookie that no cache knows waited for the answers of better candidates, and a backend that has left counts as having said no. The balancer's entry, which fitted both numbers, then counted for nothing.
- **Fix:** Such a cookie wins no lookup against an entry for another backend, and the balancer does not follow it either. The cookie's unused ECN bit is now checked, which halves every chance match.
- **What is left:** A balancer without the entry cannot tell this segment from a first one, since they are the same bytes. After a flood that is one in 2^23 of a crashed backend's unstamped segments, for each gate asked.
- **Rejected:** Letting the departed backend's claim decide. A claim is 31 bits of a hash. By calculation, 5,000 of them match 21 of 9 million new phones, whose handshakes would hang if a flood had pushed them out. The 5,000 old phones pass for a cookie about once in 2,000 crashes.
- **Test:** `tests/finds/handshake/test_cookie_matched_by_chance.py`. Its set-up had stopped working, since a gate answers one first number of a 5-tuple in 4 s. It now searches ports, and checks the cookie that the phone gets and the numbers that it sends.
- **Cost:** One in 11,000 of phones that reuse a tracked 5-tuple near its sequence number is not accepted, if a flood has pushed its handshake out.
- **Why no fix is whole:** Take a new phone whose SYN the flood pushed out, and an old phone of the crashed backend whose next segment has the same 5-tuple and numbers. Without timestamps the two send the same bytes, and answer every question alike, since both are connected at those numbers. No node that is up remembers either. The first must be accepted, so the second is. The cookie's 32 bits less 8 for options, with two periods good, leave one in 2^23. Asking the phone first, or waiting for a retransmission, changes nothing.
- **Peers are asked too:** If such a cookie would win over another backend's claim, the balancer first asks its peers for their entries, and waits 0.1 s. That delays only a new phone that a flood pushed out and that matches a claim. `tests/unit/balancer_evidence_test.cpp` holds it.
- **The overflow:** The proof above holds only for a gate that has forgotten a handshake. It now [remembers those that it pushes out](../overflow.md), so it bounces a cookie that it never gave. That is the test's case `called_off`.
- **Status:** Open after a flood of over 2 million SYNs at one gate, if no node that is up remembers the connection. The marked case `lost` stands for that: its set-up leaves the other backend with a pending handshake at the very same numbers.
- **Built and rejected:** Taking no forgotten cookie refuses real phones. See [the trials](../placing-trials.md).
