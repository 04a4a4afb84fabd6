# When a pool's last gate fell silent, another pool answered its SYNs

- **Found by:** A model, in seed 54001 of `services_check.py`.
- **How it showed:** A slow phone behind a NAT hung after its gate was paused and its flow moved.
- **Cause:** A pool's last gates keep their doors when they fall silent, so no change was noted, and the split sent their SYNs elsewhere at once.
- **Fix:** An open gate's silence is noted as a change.
- **Test:** `test_a_copy_gets_no_answer_from_another_pool_once_its_pools_only_gate_is_cut_off` in `tests/finds/placement/test_syn_copies_meet_two_tables.py`.
- **Cost:** Those SYNs wait as any lost gate's do.
