# A restarted balancer took traffic before its blocks were in force

- **Found by:** Reading, in 0.6.0.
- **How it showed:** With 600,000 prefixes and a hundredth of a core, a restarted balancer was ready while it blocked nothing.
- **Cause:** It waited for the table of blocks for 0.5 s at most, and only for that of the first set that it read, which may be an old one from its disk. It also replaced the last process's XDP program, which had the blocks, without waiting.
- **Fix:** It takes over, and is ready, once the blocks of the set with which it caught up are in force. It awaits no later table, so a list that keeps changing cannot keep it out.
- **Test:** `tests/finds/floods/test_balancer_is_ready_before_its_blocks.py`.
- **Cost:** A start takes as long as that table does, also for a fleet's last balancer.
