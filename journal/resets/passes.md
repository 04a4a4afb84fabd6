# Telling a dense backend's clients, and knowing when to stop

## The problem

Two heirs needed 88 to 122 s for 2 million talking clients, at 4.6 tries for each. With 100 million connections, heirs still
sent 1.4 million resets a second a minute after nearly everyone was back. Three things added up:

- An heir did 400 clients in each tick of 10 ms, however idle its host was, with one system call to look for each one's socket.
- Both heirs answered every segment that a client sent.
- Each went through the whole list twice, whatever had happened.

## What changed

**An heir that is behind ticks again at once**, after the polls and lookups that are waiting. It looks for sockets in batches.

**One heir answers a client.** A client that has been tried gets its answer at once, from the heir that tried it. One that speaks
before its turn goes to the front of its own heir's line, within the pace. Otherwise a talkative zone would set its own pace.
Both heirs take the client's true numbers from its segment, so the repeat is exact.

**A repeat is also a question.** Nothing comes back from a client that a reset has closed. But in a repeat the inexact
reset goes first, so a client that is still open sends a challenge. If a pass finds that a share *p* had been missed, about *p*²
are left after it. So the heirs stop after two tries if *p* is under 1 in 1,000, and otherwise go on for up to eight passes.
A path that loses everything draws no challenge either. So an heir that has never heard a client makes four passes, as before.
Each repeat begins with the lines whose numbers have moved, since those depend on a challenge's round trip.

| Option | Why not |
| --- | --- |
| The inexact reset first in a sample of the first pass, as a canary | A NAT may forget the connection at that one, and drop the exact one and all repeats |
| Repeats that trail the first try by 2 s | While servers set the pace, the order does not change when the last client is back |
| An ACK that a closed client answers with a RST | It costs as much as resetting it again |

**A dense list has parts**, by hash, each with two heirs: two parts from 131,072 connections, and eight from 524,288.
Parts by line number would never need dividing again, but a balancer could not then tell which heirs to show a segment to.
Each part numbers its own lines, which costs the gate 8 bytes a connection and keeps an heir's copy dense. A new number of parts is
a new edition, and heirs keep the old one until every part has a whole copy. Parts wait for `hover upgrade finish`.

## Results

One backend's host was cut off and removed. Its clients had no round trip and did not redial. These are single runs on three cores, read once a second.

| Connections; messages a second | Heirs | Half told | 99.9% told | An heir's main thread |
| --- | --- | --- | --- | --- |
| 2 M; 15,000 | 2 | 9.6 s | 16.0 s | 0.65 cores |
| 500,000; 8,000 | 8 | 6.2 s | 9.3 s | 0.11 cores |

0.6.1's 88 and 122 s were on seven cores. The first run had 0.3 of its three cores idle, so more heirs could not have helped there.
The second is bound by the pace: with no client coming back, only time raises it, and it is built to take about 10 s. The changes were not timed apart.

## The backend's last clients

A connection is listed about 0.1 s after it opens, and a client whose last ACK died with the host was never listed at all.
In [a run](../experiments/last-clients.toml) with 1% loss, 30% of clients without timestamps and 83 new connections a second on each backend, 12 of 19,924 never came back.
The five that the report named had connected in the last 0.3 s, had no timestamps, and had been sending all along. An heir wanted a line or a stamp, even after every
member's no. It now also takes the balancer's tracking entry, as a rebooted gate always has. That left 1 of 19,791, and with no loss 0 of 20,035.
The one had stamps and had connected 1.2 s before the death. Its last ACK was probably lost, so that it had no socket, but that was not traced.

A client of those last moments that never sends is still not told, and the lab does not count it as `never_back`. In those runs such clients
were over 1 in 1,000, and put the p99.9 at 19 and 24 s, against a p99 of 5.5 and 5.7 s. Only the balancer saw its SYN, and that keeps a hash and no addresses.
