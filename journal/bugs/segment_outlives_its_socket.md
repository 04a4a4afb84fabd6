# A segment outlives a socket that is being moved

- **Found by:** A model, by reasoning.
- **How it showed:** The listener would answer it with a RST, and end a connection that is about to be restored.
- **Cause:** An established socket's segments are [no longer tied to it](../gate/short-paths.md).
- **Status:** Guarded from the start. The gate drops a RST from no socket while the flow is listed as living.
- **Test:** `tests/finds/tcp/test_segment_outlives_its_socket.py`.
