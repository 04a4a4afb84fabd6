# Containers' calls hang where only some devices forward

- **Found by:** A model tester.
- **Promise:** N27.
- **How it showed:** A split that gave the host the address hung 10 of 10 open calls.
- **Cause:** Their IPv4 replies then come in by `lo`, which did not forward.
- **Fix:** The gate lets `lo` forward on a host that forwards for containers.
- **Test:** `tests/finds/own_calls/test_containers_replies_need_forwarding_on_lo.py`.
