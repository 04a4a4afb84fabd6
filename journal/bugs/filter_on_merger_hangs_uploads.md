# Another filter on `hover-merged` hangs every upload

- **Found by:** A model tester, on 304dbce.
- **Promise:** C1, H4, L11.
- **How it showed:** With `tc filter add dev hover-merged ingress prio 1 u32 match u32 0 0 flowid :1`, 8 of 8 uploads of 400 kB hung. Short messages and new phones were served, so the backend stayed in service. At priority 49152 every upload ended.
- **Cause:** `Merger::set_up` (`src/daemon/gate/host/merger.cpp`) checks only that its own filter is there, and `Merger::mend` goes on renewing the lease. A segment that the other filter has passed never returns to the fleet's device.
- **Fix:** While another filter comes first, the gate logs that and lets the lease lapse, so within a second uploads pass unmerged.
- **See also:** [tcx_program_on_own_device](tcx_program_on_own_device.md).
- **Test:** `tests/finds/tcp/test_filter_on_merger_hangs_uploads.py`.
