# What the fixes of 0.5.0 cost

`hover-lab bench --only mix backend --rounds 3`, for 0.4.0 and for cbfe6ea in turn, on an otherwise idle 32-core AMD EPYC virtual machine with Linux 6.18. Each figure is one run's median.
The fixes were measured together, and not each by itself.

| | 0.4.0 | 0.5.0 | Medians |
| --- | --- | --- | --- |
| The mix, ns a packet, with about 103 of harness | 205, 203, 220 | 207, 216, 212 | within the noise |
| With 1% foreign timestamps | 207, 202, 251 | 208, 272, 230 | within the noise |
| A fake SYN at a backend, µs | 2.1, 2.1, 2.3 | 2.6, 3.4, 3.5 | 1.6 times |
| A connection at a backend, µs | 44, 45, 45 | 48, 53, 49 | 1.1 times |

A bare kernel took 3.2 to 3.5 µs for a fake SYN, so a gate is no longer cheaper than that. The backend had no firewall, so no connection was [spliced](who-makes-the-socket.md); that entry has a splice's cost.

An earlier try gave no figures, because the gate did not load on that kernel: a new loop had passed the verifier of Linux 7.3 and no older one. `make kernels` had caught the same on 6.12 by then.

## The later fixes

The same method and machine, for e0b2103 and 2cdd84f in turn. Between them lie the fixes to splices, to copies of a SYN and to the resets of connections that have gone.

| | e0b2103 | 2cdd84f | Medians |
| --- | --- | --- | --- |
| The mix, ns a packet | 206, 273, 236 | 207, 214, 221 | within the noise |
| With 1% foreign timestamps | 206, 232, 260 | 207, 214, 245 | within the noise |
| A fake SYN at a backend, µs | 2.67, 2.80, 2.81 | 2.81, 3.01, 3.09 | 1.07 times |
| A connection at a backend, µs | 48, 51, 56 | 54, 49, 58 | within the noise |

Then for 2cdd84f and 0ef7611. Between them lie knocks, a splice's second answer and the greetings in a flood. The host was noisier: in the first round the harness alone took 120 ns, and 97 in the others.

| | 2cdd84f | 0ef7611 | Medians |
| --- | --- | --- | --- |
| The mix, ns a packet | 312, 199, 203 | 289, 208, 221 | 1.09 times, within the noise |
| With 1% foreign timestamps | 208, 202, 202 | 287, 222, 212 | 1.10 times |
| A fake SYN at a backend, µs | 3.28, 2.79, 2.99 | 2.78, 3.06, 3.77 | within the noise |
| A connection at a backend, µs | 72, 50, 53 | 52, 54, 53 | within the noise |

Then for a1c4764 and b12db3b, which differ on the packet path by one branch for a repeated SYN. The backend's programs are the same.

| | a1c4764 | b12db3b | Medians |
| --- | --- | --- | --- |
| The mix, ns a packet | 201, 197, 208 | 228, 233, 197 | 1.14 times; the ranges overlap |
| With 1% foreign timestamps | 206, 212, 195 | 202, 223, 197 | within the noise |

## The fixes of 0.6.0

`hover-lab bench --quick --rounds 3` on the same kind of machine, for 0.5.0 and 4ee7bd7 in turn. Between them lie the list of [living connections](moved-sockets.md), the gate's record of [SYNs that it passed on](syn-copies.md), and its [waiting room](who-is-asked-again.md).
They were measured together.

| | 0.5.0 | 4ee7bd7 | Medians |
| --- | --- | --- | --- |
| The mix, ns a packet, with about 100 of harness | 212, 201, 311, 199 | 204, 219, 203, 241 | within the noise |
| With 1% foreign timestamps | 222, 210, 203, 205 | 212, 204, 222, 223 | within the noise |
| A fake SYN at a backend, µs | 2.88, 2.78, 2.71, 2.78 | 3.04, 3.02, 2.98, 3.02 | 1.09 times |
| A connection at a backend, µs | 52, 51, 50, 63 | 54, 56, 55, 56 | 1.06 times, but inside 0.5.0's range |

## The fixes of 0.6.1

`hover-lab bench --quick --rounds 3` on a quiet machine, three times for each build in turn. These are the first fixes, up to 6f187247. The differences are within the noise.

| | 0.6.0 | 6f187247 |
| --- | --- | --- |
| The mix, ns a packet, with the harness | 206, 218, 220 | 198, 239, 219 |
| A message and its reply, times a decapsulator's | 1.65, 1.53, 1.70 | 1.67, 1.74, 1.68 |
| A short connection, the same | 1.45, 1.48, 1.00 | 1.37, 1.53, 1.45 |
| A short connection behind a firewall | 2.02, 1.67, 1.65 | 1.84, 2.10, 2.11 |

The same for the later fixes, up to 87014d3a. They were timed together, and those to the store and to a gate's census were not timed.

| | 0.6.0 | 87014d3a |
| --- | --- | --- |
| The mix, ns a packet, with the harness | 217, 204, 213 | 214, 205, 217 |
| A message and its reply, times a decapsulator's | 1.62, 1.63, 1.57 | 1.63, 1.65, 1.62 |
| A short connection, the same | 1.51, 1.44, 1.49 | 1.43, 1.42, 1.47 |
| A short connection behind a firewall | 2.06, 1.89, 1.60 | 1.95, 1.95, 1.90 |
| A fake SYN | 0.72, 0.68, 0.70 | 0.68, 0.68, 0.76 |

And up to 40c27c5b, on a noisier host. Each run also played `waits/firewalled-services.toml`, in which 400,000 connections meet two floods, a deploy and two crashes.

| | 0.6.0 | 40c27c5b |
| --- | --- | --- |
| The mix, ns a packet, with 96 to 124 of harness | 218, 287, 262 | 322, 221, 271 |
| A message and its reply, times a decapsulator's | 1.61, 1.60, 1.64 | 1.61, 1.61, 1.39 |
| A short connection, the same | 1.47, 1.57, 1.52 | 1.47, 1.52, 1.81 |
| A short connection behind a firewall | 2.00, 2.03, 1.92 | 1.96, 1.96, 1.97 |
| A fake SYN | 0.74, 0.85, 0.79 | 0.75, 0.76, 0.79 |
| The largest balancer in the scenario, MB | 108, 107, 107 | 117, 117, 117 |
| The largest gate | 25, 24, 24 | 35, 34, 34 |
| The largest controller | 21, 20, 20 | 22, 22, 22 |
| Connections that waited over 10 s or got no answer | 3,906; 0; 21,248 | 5; 0; 0 |
| Added wait at p99.9, s | 11.5, 2.4, 17.6 | 5.2, 0.7, 1.7 |

Each build ran its own lab, so the last two rows do not tell the product's fixes from the lab's. The five long waits are untraced.
A gate of the default size needs about 22 MB more by calculation, nearly all for [the overflow](overflow.md).

And up to 91f1cf7e, on a quiet host. The release has three more small fixes, of which [one](verifier-time.md#over-the-limit-in-061) is on the path of unusual SYNs. They were not timed.

| | 0.6.0 | 91f1cf7e |
| --- | --- | --- |
| The mix, ns a packet, with 92 to 103 of harness | 206, 210, 235 | 211, 205, 217 |
| With 1% foreign timestamps | 204, 212, 244 | 228, 231, 224 |
| A message and its reply, times a decapsulator's | 1.60, 1.54, 1.61 | 1.67, 1.59, 1.64 |
| A short connection, the same | 1.43, 1.48, 1.47 | 1.46, 1.49, 1.45 |
| A short connection behind a firewall | 1.92, 1.89, 1.85 | 2.02, 1.88, 1.92 |
| A fake SYN | 0.73, 0.78, 0.71 | 0.70, 0.79, 0.62 |
| A connection at a backend, µs | 59, 59, 60 | 66, 65, 64 |
| The same without a gate | 34, 35, 34 | 41, 41, 35 |

Only the last two rows lie outside 0.6.0's range. Since the bare kernel was slower too, we cannot say that the gate costs that tenth.

| Availability | 0.6.0 | 0.6.1 |
| --- | --- | --- |
| Clients that dial a backend as it crashes, of 1,800 calls in one run | 72 wait 1 s | 21 wait 3 s |
| A client without timestamps whose port's last client has a late segment | Waits 2 s | Waits 2 s, or [15 to 32 s](two-phones.md#outliving-every-late-packet) if it sends no duplicate SACKs |

[The main job with 9 million connections](where-the-time-goes.md#other-builds) compares memory and waits too, and covers the fixes up to daa71f7a. The costs of single fixes are in [their files](bugs/README.md).
