# An outsider's garbage can have a sound backend left out (open)

- **Found by:** Reading [the rules of blame](../blaming-a-server.md).
- **How it shows:** An outsider with real addresses calls half of the backends properly, more often than all real clients do. It sends the others garbage, on which their servers hang up. Those are left out, though never more than half of a pool.
- **Cause:** They are behind, and most of their clients did fail.
- **Why no rule can tell:** In another run a storm of real clients comes, and half of the servers can take no more than they had. They hang up on the rest, and must be left out. Both runs have the same packets, but for bytes that only the server can judge. Sparing a door that serves as many as before would end the attack, and keep those servers in.
- **Test:** `Outcomes.NorDoTheyShutADoorThatServesItsOwnPhones`, marked.
- **Status:** Open. The attack moves new clients and fails none, so it is the lesser harm.
