# A gate's records of UDP

An unconnected UDP socket leaves nothing in the kernel to ask about, so the gate's programs keep the only record.

| Choice | Instead of | Why |
| --- | --- | --- |
| An array of rows, each key in one of two | An LRU hash map | An LRU lets a flood evict real clients. With one choice, some row fills long before the table |
| Handshake marks, in two stages | A record for each Initial, or a Bloom filter | Fakes push out only marks, and those that the server ignores push out none that it answered. A mark also holds the ID, whose echo proves the client |
| Ranks: spare, unproven, proven | Age alone | One real client could otherwise fill the table, by sending from many fake addresses |
| The rows are made when a pool first has a UDP port | At start | They take 192 bytes a client, which a fleet with only TCP should not pay |
| Two IDs a record | One | A client that changes its ID has packets with the old one in flight |

## What we guessed wrongly

**ngtcp2's replies vanished, but only through the tunnel.** It sends with `UDP_SEGMENT`. `perf record -e skb:kfree_skb` showed
the batches freed in `validate_xmit_skb`. Our reading is that a batch which the programs have changed has no pending
checksum any more, so that its stale `csum_start` spoils the software segmentation. `hover0` now offers checksum offload,
and `test_udp.py` sends such a batch.

**A wildcard socket learns no path MTU.** Its replies leave with the host's address, so an error that quotes the service's
address fits no route of its own. The programs quote the source that the server used.

**Caddy 2.6 survives no rebinding,** with or without a balancer: its quic-go never moves to a new address.
