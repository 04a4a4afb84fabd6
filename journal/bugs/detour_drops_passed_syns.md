# Gates dropped SYNs that were passed on through a detour

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** Under `--balance connections`, with one cut, about 190 of 1,000 clients took 4 s or more to connect.
- **Cause:** The gate behind the detour bounced to the relay, and a gate that had bounced the SYN for the first balancer took the relay's for a rival's copy.
- **Fix:** A relay does not invite the gate to pass a SYN on. It also remembers where each relayed SYN ended, so that copies follow.
- **Test:** `tests/finds/paths/test_detour_drops_passed_syns.py`.
- **Cost:** A gate behind a detour can go over its bound.
- **At a cap:** A full gate still bounces to the relay, and 18 of 1,000 clients waited 4 s when that picked another full one. The relay now picks from the standby list, which leaves those out.
