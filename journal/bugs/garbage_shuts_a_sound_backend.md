# An outsider's garbage can have a sound backend left out (open)

- **Found by:** Reading [the rules of blame](../blaming-a-server.md).
- **How it shows:** One host called two backends properly, more often than all real clients did. It sent the third garbage, on which its server hung up. That backend then got none of 133 clients in a row. Never more than half of a pool is left out.
  An outsider who floods a backend with SYNs while it calls the others can have [a sixteenth of the pool](mute_backend_without_a_past_stays.md) left out.
- **Cause:** It is behind, and most of its connections did fail.
- **What failed:** [Giving each /24 or /48 one voice](../experiments/spare-served-networks.patch). Hang-ups did not count while a door served most of the networks that called it, and the attack ended. But [a server that failed one large network](server_that_fails_the_largest_network_stays.md) then stayed in, so it was taken back.
- **Why no rule can tell:** In another run that host is a carrier's NAT, and one server hangs up on it by mistake. That server must be left out. Both runs have the same packets, but for bytes that only the server can judge. Waiting shows nothing new, and fails that carrier's clients meanwhile.
- **Test:** `tests/finds/health/test_garbage_shuts_a_sound_backend.py` and `Outcomes.NorDoTheyShutADoorThatServesItsOwnPhones`, both marked.
- **Status:** Open. The attack moves new clients and fails none, so it is the lesser harm, and it shuts no service.
