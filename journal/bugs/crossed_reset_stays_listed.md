# A connection that its phone reset stayed among the living

- **Found by:** A model tester, by closing and aborting new connections from both ends.
- **Promise:** None. Each took 128 bytes for five minutes.
- **How it showed:** With a Multipath listener, 146 of 14,331 stayed [listed](../moved-sockets.md) when phones aborted and the server greeted them. None of 17,391 did when it was mute, and none of 20,034 when the server aborted.
- **Cause:** The gate strikes a flow off before the kernel takes the RST. A segment that the new socket sent in between listed it again.
- **Test:** `WhatAServerSendsWhileAResetIsOnItsWayDoesNotListItAgain` and `TcpsOwnWordStrikesOffASocketThatEndsUnseen` in `tests/unit/gate_moves_test.cpp`.
- **Status:** Fixed. A RST with the exact number marks the socket, and 2 of 11,215 still stayed. Those were not traced, but now [TCP's own word](../moved-sockets.md#tcps-own-word) strikes off every socket as it closes, while the gate's process runs. Their RSTs may have queued behind a FIN. A RST with another number leaves no mark, since the connection may outlive it.
