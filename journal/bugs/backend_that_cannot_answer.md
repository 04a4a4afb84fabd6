# A backend that cannot reach the phones stays healthy

- **Found by:** A model tester.
- **How it showed:** Cut off from the router alone, a backend answers polls, and its share of new phones cannot connect.
- **Cause:** Health is asked by the way that packets come in. Nothing tries the way that replies go out.
- **What failed:** Calling a backend mute when its SYN-ACKs draw no ACKs. It was suspected of skewing shares in the simulation, and fake SYNs look the same.
- **Considered, and not built:** Sending a repeated SYN to another backend gives one handshake two cookies. Asking for the gateway's neighbour entry misses every fault beyond the first hop.
  A sound probe needs an echo from beyond the router, which the fleet has no address for.
- **Test:** `tests/finds/balancer/test_backend_that_cannot_answer.py`.
- **Status:** Open.
