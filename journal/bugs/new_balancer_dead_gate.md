# A gate whose process is down drops a new balancer's packets

- **Found by:** A model tester.
- **How it showed:** A balancer that the gate's `fleet.toml` did not list was added while the gate's process was dead. Stamped connections that moved to it hung, though they need no lookup and the old balancer could still carry them.
- **Cause:** Only the process could teach the filters a new balancer, since they cannot check a poll's MAC. Until it returned they dropped all that this one sent.
- **Fix:** At every third missed poll a balancer *knocks* (`src/packet/knock.hpp`), with a hash of the two addresses under the flow key. The programs can check that. They trust the sender and send the knock back, which also tells it that they are running.
- **What lost:** Taking a stranger's packet that fits a socket would let any host on the fleet's network pass for a balancer. A pass in each label has room for only 32 bits.
- **Cost:** Up to 100 datagrams a second from a balancer, so with thousands of gates down it takes many seconds to reach each. The programs of earlier builds do not answer.
- **Test:** `tests/finds/lookups/test_new_balancer_dead_gate.py`.
