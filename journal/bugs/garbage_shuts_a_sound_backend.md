# An outsider's garbage can have a sound backend left out (open)

- **Found by:** Reading [the rules of blame](../blaming-a-server.md).
- **How it showed:** One host called two backends properly, more often than all real clients did. It sent the third garbage, on which its server hung up. That backend then got 24 of 180 clients, where 60 were due.
- **Cause:** It was behind, and most of its connections did fail.
- **Fix:** A gate also notes how the latest connection from each /24 or /48 fared (`gate/callers.hpp`). Hang-ups do not count while it has served four networks in the last 2 s, and over twice as many as it has failed.
- **Cost:** A server that hangs up on one large network alone, and serves the others, now stays in.
- **What is left:** An outsider who calls from more than half as many networks as a backend's real clients do, or 32 at most. So also any outsider, at a backend that is nearly idle.
  And one who floods a backend with SYNs while it calls the others can still have [a sixteenth of the pool](mute_backend_without_a_past_stays.md) left out.
- **Why no rule can tell those:** In another run a storm of real clients comes from the same networks, and half of the servers can take no more than they had. They hang up on the rest, and must be left out. Both runs have the same packets, but for bytes that only the server can judge. Waiting shows nothing new, and fails the storm's clients meanwhile.
  The attack moves new clients and fails none, and half of the pool always stays. So it is the lesser harm, and shuts no service.
- **Test:** `tests/finds/balancer/test_garbage_shuts_a_sound_backend.py` and `Outcomes.OneNetworksGarbage...`. `Outcomes.NorDoTheyShutADoorThatServesItsOwnPhones`, in which all share one network, stays marked.
