# The store and the set: what is left

| Work | State |
| --- | --- |
| Holding back copies that cannot be ordered; retries; the controllers' own secret; a large store's catch-up | Not begun |
| A proved role in `Received` | Not begun. It belongs with the controllers' secret |
| The default service's special case, and a fleet without one | Not begun. It shows in about 100 files, most of which UDP, the claims and the gate were rewriting |
| `os` includes `gate` and `control` from three headers; the polls are still in `messages.hpp` | Not begun |
| A founding in the middle of an upgrade [finishes it](deleting-format-1.md#traps) | Open, with no test |

For the default service, start with the control plane, which Kubernetes needs:

- `read_services()` in `fleet/records/view.cpp` lists no service at all unless the default one has settings, and `Services` always has it first.
- The fleet's MTU and drain deadline reach nodes through `SignedSet::service`, so they need a home of their own.
- `hover init` demands an address, and `service remove` refuses the default one. Members and pools are stored in its document, and must stay there.
- The balancers' probes of their routers go to its address.

Then remove `Tables::service` and `GateTables::service`, and measure the extra lookup. `Flow::called == 0` must stay, since live connections' hashes depend on it.
