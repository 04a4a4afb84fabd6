# Putting a gate under a live server

> This is about the gate of 0.3.0, whose code is at commit 5bf14ee. [gate-without-a-copy.md](gate-without-a-copy.md) says why it was replaced.

## The problem

Adoption was built for a gate that restarts, and it assumed that all of a phone's packets pass the gate. In a migration, replies
leave through the gate while phones' packets still arrive by the old way. We ran 60 Mosquitto connections that way, started the
gates with stamps on, and then opened 20 more:

| | Longest wait as the gates start | Segments resent | New connections that timed out |
| --- | --- | --- | --- |
| The gate as it was | 286 ms | 26 | 8 of 20 |
| Now | 90 ms | 0 | 0 |

Each row is one run, on a heavily loaded machine.

## What was wrong

- **Stamps broke handshakes.** The echo went round the gate, so nobody restored it, and the kernel refuses that. A gate that had
  to add its own routing rule now stamps nothing until a balancer has delivered a packet to it. The manual switches stamps off as
  well, which covers the time when both ways carry traffic. Marking each connection by whether its SYN passed the gate would
  cover that too, but it would put a new case into every handshake for the sake of one day in a fleet's life.
- **A gate without state held replies** for up to 600 ms, to learn its id before it could spoil a stamp. A gate that has only
  just been placed knows that there are none.
- **A silent connection would have been lost.** The gate saw its SYN-ACK but never the last ACK, so it would have forgotten it.
  Such connections are now probed like those that were open at the start.
- **Listing the sockets held replies too.** The list must be made after the rule is in place, or it misses some. Made ahead of
  the packets, it went with waits of 0.5 and 0.8 s in two of three runs on a loaded machine. On a thread of its own, 19 ms.

## Taking it away

We assumed that `hover stamps off` made a gate transparent at once. In the test, phones then waited 14 s or timed out. Stamping
a live connection rounds its timestamp up, by as much as 16.4 s, and the gate holds that value until the server's clock passes it.
Without the gate the real, older value goes out, and the phone drops it. The manual now waits 17 s, after which the longest wait
was 7 ms.
