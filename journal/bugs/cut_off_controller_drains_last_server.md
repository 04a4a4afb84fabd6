# A controller that is cut off lets the last server be drained

- **Found by:** A model tester, on 7e18cb0.
- **Promise:** A7.
- **How it showed:** One backend of two had no listener, and the first controller was cut off from both, but not from its peers. An unforced drain of the only server exited 0, and 20 of 20 new phones failed. With the last controller cut off it was refused, and all were served.
- **Cause:** `check_last_server` (`src/control/changes/last_server.cpp`) lets one silent gate stand in for another, and commands go to the first controller, though the other two know better.
- **Fix:** A controller that hears no gate, while a ready balancer hears some, answers an unforced drain, removal or `apply` with 503, and the command goes to the next. One that hears only some of the gates still guesses about the rest.
- **Test:** `tests/finds/changes/test_cut_off_controller_drains_last_server.py`.
- **Cost:** If all three are cut off from every gate, such a change needs `force`.
