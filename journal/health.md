# Health that a well server never sees

## The problem

In 0.3.0 a backend was healthy if any port had a listener. A frozen server, a firewall, a container's published port and a dead broker beside a live web server each lost a quarter of the new phones of four backends, with every light green.

## Options for the server

| Option | A frozen server is found | What a well server sees |
| --- | --- | --- |
| Watch the accept queue | only after real phones have been lost in it | nothing |
| Connect twice a second, as most balancers do | in time | connections for ever: log lines in every broker, a stolen `accept` in a one-shot server |
| **Watch the queue and its sleepers, and connect only on suspicion** | in 1.3 s, with no phone | nothing, unless it is busy and has no phones |

A healthy idle server has a thread asleep on its listener, in `accept`, `poll` or `epoll_wait`, and a signal that stops it takes it off that wait queue. A BPF program can read the queue. It is only a hint: three looks that find no sleeper and
no phone make the gate connect once, and the verdict is always that the oldest connection has waited a second. So a kernel whose wait queues change costs some needless connections, and never a wrong verdict.

A server whose poller sleeps while its accepting code is deadlocked is found only once a phone waits in its queue.

"The oldest has waited a second" could also be judged for each SYN in the program, from the child socket's age. That would throw out a server that is merely a second behind, and in a storm that is all of them. The gate instead asks whether the oldest connection is still *the same one*.
It is named by its cookie, since the kernel reuses the address of a freed request at once.

## The way to the server

A SYN that is passed up the stack as a phone's, and reset when it is answered, tests the filters, the addresses, reverse-path filtering, the firewall, NAT and the route back, and the server sees none of it. Its source is fixed. Borrowing a real phone's address would pass
an allow-list, but would count against that phone's connection limit. A firewall that drops the probe on every backend makes them all look ill, and then health is ignored.

## The way to the gate

| Option | Cost |
| --- | --- |
| A probe to the data port beside each poll | Twice the datagrams |
| Report when each balancer's packets were last seen, and probe only if they were not | A write for each packet, and a second mechanism |
| **Send the poll itself to the data port** | None. A blocked data path then also gets a detour, which saves established connections |

Health only steers. The gate's programs refuse a SYN for a drain, for want of a listener with room, or when the host is not set up, and for nothing else. Otherwise a balancer that ignores health could not serve.
