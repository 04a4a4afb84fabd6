# A gate that is started by hand pins nothing

- **Found by:** Reading.
- **Promise:** C1, C4.
- **How it showed:** While its process was down, a socket's end passed for a move, and its phone was not reset.
- **Cause:** Only the packaged unit named a folder for pins.
- **Fix:** That folder is the default, and the gate mounts a BPF file system there if need be.
- **Test:** `tests/finds/host/test_gate_pins_nothing_by_default.py`.
- **What is left:** A gate that may not mount, or whose mounts end with it, needs a folder from its host.
