# One silent gate stopped every reset after a reboot

- **Found by:** A model tester, by reading 0.4.0. The journal had admitted it.
- **How it showed:** With one other backend down, 20 of 20 phones of a rebooted backend were not reset in 15 s, with timestamps and without. With it up, all were.
- **Cause:** An orphan was reset only once every member had said that it was not theirs, and a silent member has said nothing. That is needed for evidence of the 5-tuple alone, or of the timestamp alone.
- **Fix:** Two kinds of evidence name the very connection, as a grave does, and count as a *record*: a tracking entry that fits both numbers, and a stamp together with the same gate's claim.
  Given one, a balancer does not wait for the claims of silent members. All else stands: every member that answers has given its claims, every claimant of the connection or its bucket has said no, silent or not, and a quorum has vouched for the set.
- **The chance:** Only a connection that a silent gate opened on the same 5-tuple, and that this balancer has no claim for, is at risk. These figures are calculated.

  | That connection | Passes for the old one |
  | --- | --- |
  | has stamps, or its gate's own timestamps | by a stamp, never |
  | has timestamps that a middlebox rewrites | by a stamp, once in 2^24 values |
  | has another first sequence number | by an entry, once in 2^26 |
  | has the same one, as some devices do | by an entry, once in 11,000. Gates with neighbouring ids add up to 1 in 1,024, when their seals agree |

- **Two traps:** An entry for a silent gate follows an ACK that leaps. A device that dialled again while its first backend was down would so have made its own record. Now such an entry is marked, and is no record.
  And 0.4.0's gates give one SYN cookies that lie near each other, so a gate that is known to be 0.4.0's is still waited for.
- **What failed:** The first idea was that a phone older than a gate's silence cannot be that gate's. But a packet does not show its age: only the numbers tie it to the old connection.
- **Cost:** None in messages. A stamp with no claim, or a claim with no entry, still waits for the silent gate.
- **Test:** `tests/finds/record/test_silent_gate_stops_resets.py`; `Records.*` and `Resets.SilenceOfAnotherMemberProvesNothing` among the unit tests. The last had asserted the bug, and now has the silent member hold the 5-tuple's next connection.
