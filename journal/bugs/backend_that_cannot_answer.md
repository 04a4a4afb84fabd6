# A backend that cannot reach the phones stays healthy

- **Found by:** A model tester.
- **How it showed:** Cut off from the router alone, a backend answers polls, and its share of new phones cannot connect.
- **Cause:** Health is asked by the way that packets come in. Nothing tries the way that replies go out.
- **What failed:** Calling a backend mute when its SYN-ACKs draw no ACKs. It was suspected of skewing shares in the simulation, and fake SYNs look the same.
- **Why we thought that watching could not fix it:** Real SYNs whose answers are lost, and repeated fakes whose answers arrive, give every node of the fleet the same packets. A rule that leaves the backend out for the first
  lets a forger do so. And once it is out, only more stranded phones could show that it has recovered.
- **Considered, and not built:**

  | Idea | Why not |
  | --- | --- |
  | Send a repeated SYN to another backend | One handshake gets two cookies, which breaks a phone behind a NAT |
  | Ask the host about its way out | 12 s into the test's cut its link was up, and its route and its gateway's neighbour entry were in place. The lab's entry is permanent; a learned one would show only a dead first hop |
  | Probe with a TTL of 1 | Routers limit or drop those answers, so silence proves nothing |
  | An echo from beyond the router | This is sound, but the operator must supply the responder |

- **Fix:** The fleet is its own responder: a gate probes the service's address, and [sends its replies through balancers](../reply-paths.md) while only that way works. Where none does, the backend is left out for [serving fewer phones than its pool](../serving-health.md).
  The argument above missed that a count of finished handshakes, unlike a ratio, cannot be lowered by fakes.
- **Test:** `tests/finds/health/test_backend_that_cannot_answer.py`.
- **Status:** Fixed.
