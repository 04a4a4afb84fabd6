# Sound backends are left out where nine clients in ten need no answer

- **Found by:** A model tester, in [the rule for one-way doors](../blaming-a-server.md#the-rules). 0.6.0 did not have it.
- **Promise:** B14, N4.
- **How it showed:** Four like servers had the same mix: 90% of clients left a note, and 10% asked and stayed. With no fault, in the worst of 11 runs they got 1,050, 856, 5,106 and 4,988 of 12,000 clients. Two gates said that their servers hung up. Five of those runs missed a share by over 10%. In one run of 0.6.0, each got 2,881 to 3,144. The test uses eight servers and several rounds.
- **Cause:** Each gate decides alone whether its door is one-way (`Outcomes::tick`), and then counts nobody as served. Near the threshold, chance puts some gates on each side. Those that count nobody fall behind the others, and their notes pass for hang-ups.
- **Fix:** A connection that its server has answered always counts. Gates report the others apart, and a backend is behind only if it is so both with and without them. [Blaming a server](../blaming-a-server.md#ending-the-costs) has the options.
- **Cost:** A balancer keeps its tallies twice. A one-way door's gate looks at the socket of each connection that lasts.
- **Test:** `tests/finds/health/test_mixed_door_leaves_sound_backends_out.py`.
