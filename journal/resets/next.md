# Dead backends: what is left

[The pace](pace.md), [the passes and parts](passes.md), and [the witness, eviction and return](dead-or-cut-off.md) are built.
So are the counts of opens and closes, the dashboard, and the lab's `[limits]` and `never_back`. Every figure is from one run on three cores.

## Missed

1. **Silent clients of a backend's last 0.1 s, or of its last round trip, are never told.** At 83 new connections a second on a backend of 55,000 that is several times the aim of
   1 in 100,000, if they stay silent. Listing a handshake when its SYN is answered would leave only the gate's tick. To close the gap, a balancer must keep
   the headers of its last second's SYNs, and give those of a dead gate to its heirs. It can work out their cookies.
2. **Those that do speak need a lookup's proof, and in a storm they get no room for it.** `Lookups::admit_orphan` gives all referred packets 1,024 places.
   A packet that the dead gate never claimed should have the whole room, and one that its claim fits needs no lookup. A challenge still
   goes through the balancer's control thread, and its budget in a flood. The proof also fails while any member is silent.
3. **The pace does not see loss before the accept queue**, as at a full router, balancer or softirq. Gates already count the SYNs that they answer and the handshakes that finish.
4. **Nor does it see a server that queues inside.** `Outcomes` can tell that a new connection has had no answer, and the time to that could serve as a second queue.
5. Two million clients took 16 s, against 15, with the three cores full.

## Not run

- Anything over 80,000 connections that redial, and a storm among endpoints.
- More than about 3,400 new seeds of `hover-sim --deaths`, in two runs that were stopped before their summaries. None reset a live call. The simulation has no eviction, witness or slow servers.
  Five failed other rules, and were not traced to the end. In 5810466, 5811606 and 5812308 a backend was 13% to 38% under its share at rest; in the two that were looked at it had just been added again.
  In 5811412 a balancer kept a detour, and in 5801095 one never became ready. The last is of an earlier build.
- A death in the middle of a real upgrade. `tests/system/test_upgrade.py` has no case for it, nor for `redials_per_s` being refused before the finish.
- Grafana itself. Only the dashboard's queries are tested.

## Traps

- A 0.6.1 controller's `apply` still adds an evicted backend again.
- An evicted backend of a pool that no service names never listens, so it does not return by itself.
- `IntakeMeter` takes the longest of a port's queues. With a listener for each family it sees only half of what waits.
- Each endpoint is an heir of its own, so a node's endpoints each announce their lists to every balancer.
- `hover_gate_will_amendments_total` and the tests' `will` names are from before the renames. The metric's name must stay.
- 0.6.1's gates cannot be mixed into a lab fleet by a wrapper, since a new fleet starts finished. Its balancers can.
