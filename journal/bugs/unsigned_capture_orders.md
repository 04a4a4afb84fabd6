# Any node can capture any client's packets

- **Found by:** A model tester, reading 0.6.0.
- **How it showed:** It was read from the code, and not run: a node obeyed an order from any holder of `node.toml`.
- **Cause:** The order had only the MAC that every node can make.
- **Fix:** An order carries a controller's signed permit, which names the node, the reader, the stream and the client. So one node's permit is useless at another. Whoever overhears a permit can replay it, but the packets still go to that controller.
- **Test:** `Captures.OnlyAControllersPermitForThisNodeOpensTheTap` and `Captures.AnotherNodeCannotStopOne`.
- **Cost:** One signature and one check for each node and stream. `hover top` and `hover capture` through a 0.6.0 controller get no answer from upgraded nodes, and 0.6.0 nodes obey unsigned orders until they are upgraded.
