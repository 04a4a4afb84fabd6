# The controller that stays does not always ask the leavers

- **Found by:** A model tester, on 0.6.0.
- **Promise:** P1, A13, and the manual's "the other two hand over their copies".
- **How it showed:** Three controllers shrank to one, and both leavers answered throughout. The one that stayed had an empty disk, or had last been in a cluster of two, which the others had replaced while it was down. It became `READY` without their copies, and their lines of the log were lost. Its set came from their greetings, which made a running drain `HELD`. In one run they stopped before that, and an acknowledged `add` was lost; no balancer ran.
- **Cause:** `Leavers` knows the old list only from the members of the last charter, and waits for nobody if those that were dropped are under a majority. A charter names only the controllers that were heard, and an empty disk has none.
- **Fix:** A charter keeps the whole list. A controller that starts with no data learns the old list from the leavers, which greet it four times a second. It believes only an answer over TLS, since any node can send a greeting. A lone one listens for a second before it founds. If it first hears them later, it founds again with their copies. The set names the controllers too, so one that gets a balancer's copy waits even for leavers that are silent.
- **Cost:** A lone controller with an empty disk is ready up to 1 s later. If the leavers are silent and the balancers' copy is from 0.6.0, it cannot tell that there were any. Nor does it wait once a backup has been restored.
- **Test:** `tests/finds/store/test_leavers_are_not_asked.py`.
