# A second upgrade brings back the former address and deadline

- **Found by:** A model tester. [second_upgrade_drops_a_port](second_upgrade_drops_a_port.md) names it as not covered, but the manual does not.
- **Promise:** K6.
- **How it showed:** A fleet went back to 0.3.0, where `fleet.toml` moved it from 192.0.2.1 to 192.0.2.77 and raised its deadline to an hour. After the next upgrade the set had 192.0.2.1 and 600 s. Upgraded balancers and gates go by the set, so they would stop serving the address that phones call; that part was not run.
- **Cause:** The first visit's settings stay in the set, and `note_file_settings` takes over only the ports and families that the file has gained.
- **Fix:** None. The manual says to compare `hover settings` with the file before any balancer is upgraded. To take over whatever the file has changed would be unsafe: a controller cannot tell that it went back to 0.3.0, where the file is in force, and not to 0.4.0, where it is not.
- **Why the balancers cannot settle it:** The two releases leave the same files. A balancer on 0.3.0 is known only by a report that it does not send, so a few lost datagrams would move the service's address on a guess.
- **Retired:** From 0.6.0 on, programs of 0.3.0 and 0.4.0 cannot run in the fleet, so this cannot happen. Its test was `tests/finds/operator/test_second_upgrade_moves_the_service.py` at 63c55b6.
