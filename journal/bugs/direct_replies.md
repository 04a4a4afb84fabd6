# Replies ignored their host's routing

- **Found by:** A model, from other balancers' bug reports.
- **How it showed:** A route's `initcwnd` and `rto_min` reached no connection, a route that encapsulates dropped every reply, and rules for ports or marks were ignored.
- **Cause:** Sockets used the bare route into `hover0`, and the programs then asked for a route to a packet that they had made up.
- **Status:** Fixed by [direct replies](../gate/direct-replies.md), with the limits that it lists.
- **Test:** `tests/finds/host/test_direct_replies.py`.
