# Another filter on `hover0` stops every reply

- **Found by:** A model tester, on a1c4764, by reading the fix of [later_filter_hides_gate](later_filter_hides_gate.md).
- **Promise:** C1, H4, L11.
- **How it showed:** `tc filter add dev hover0 egress prio 1 u32 match u32 0 0 flowid :1` drops nothing, yet 12 of 12 open connections hung. At priority 49152 all were served. The manual asks for a later priority only on the fleet's device.
- **Cause:** `Wiring::overtake_filters` looks only at what comes in by the fleet's devices. A reply that another filter has passed goes into the TUN device, which nobody reads.
- **Fix:** It is overtaken there too.
- **What is left:** As on the fleet's device, that ends with the process. For tcx, see [tcx_program_on_own_device](tcx_program_on_own_device.md).
- **Test:** `tests/finds/host/test_filter_on_own_device_hides_gate.py`.
