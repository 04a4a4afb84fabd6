# Nodes trust each other widely

- **Found by:** Reading the manual's [limits](../../docs/limits.md#security).
- **How it shows:** A gate's keys let it speak as any node. A gate takes a tunnelled packet on its source address alone, and a knock again from the same address. No rotation replaces the flow key. A replaced certificate still opens etcd.
- **Status:** Open, and no fix was built. Keys for each node, a MAC on each tunnelled packet and a second flow key are new features. Capture orders and the time are already signed by controllers.
- **The certificate:** etcd could trust only the current one. But controllers take a new one in turn, so each would have to trust the old one meanwhile, which needs a step to retire it. That certificate alone cannot change the set, since records are signed with a key that comes from the flow key. It can read them, and delay changes.
- **Test:** `Trust`, and `tests/finds/channel/test_trust_is_wide.py`, all marked.
