# A tcx program keeps a restarted gate out of service

- **Found by:** A model tester, on b12db3b, by reading the fix of [tcx_program_hides_gate](tcx_program_hides_gate.md).
- **Promise:** H4, L11.
- **How it showed:** A program that only returns `TCX_PASS` was on a backend's `eth0` when its gate restarted. The backend read as ailing, with a firewall blamed, and got none of 20 new phones. It came back only when one of its old phones spoke. With `TCX_NEXT` it served at once.
- **Cause:** The gate goes before such a program only once a phone's packet has got past its filter (`Wiring::note_missed`). The program hides its health probes too, so balancers send it no SYNs, and a backend without connections gets no such packet.
- **Test:** `tests/finds/host/test_tcx_program_keeps_new_gate_out.py`.
- **Fix:** Unanswered probes that the filter has not seen [count as a missed packet](../gate-wiring.md#programs-that-hide-the-filters).
