# What the gate's tests against the real kernel found

The gate's rules are pure functions, but a socket is read with no lock, and the programs rest on details of the kernel. So one table of cases, `tests/unit/gate_cases_test.cpp`, runs against a model of the host and
against the loaded programs with real sockets, in both families, with and without timestamps. The kernel's side is a TAP device in a namespace of its own. A write to it is handled before the call returns, so
the cases need no sleeps, and the device has no offloads, so every checksum and every cut of a large segment can be checked. A veth pair gives neither. The two sides agreed on every case from the start. The faults
were elsewhere.

## A stale segment made a live connection an orphan

A segment that an upload has left behind by more than its buffer fits no socket. Every gate said no, its owner had a claim, and the RST took its number from the segment's ACK. The server had sent nothing, so that
was exactly the number that the phone would obey. "No socket fits the packet" is not "the connection has gone". A gate whose socket sent the acknowledged number now answers that it is unsure, and resets nobody.

## A grave can be newer than the view

One core finds no socket. Another opens it from a copy of the segment; the segment has a FIN, so the kernel's ACK makes a grave. The first core then reads that grave. The gap is well under a microsecond unless
the core is interrupted, so it looked like a matter for a comment. With copies racing on three cores of a busy virtual machine, it reset **35 of 26,496** live connections. The program now looks for the socket again
before a reset: 0 of 20,745.

## A grave can be older than it should be, and is left so

An abort removes the socket and then sends the RST that makes the grave. While the SYN cache is unsure, a copy of the first segment that comes in those microseconds opens the connection again, and its bytes are
delivered twice. The same three cores showed it within 200 connections.

The fix that was tried gave each socket a grave with no numbers at its first segment, while the cache is unsure. It closed the race. But those graves push out real ones, which is the other way to open a connection
again: in 6,000 simulation seeds, with the least tables, such openings went from 4 to 8. One rare fault was traded for another, so the fix was dropped. The race needs a flood in the last 35 minutes, an abort, and a
copy of the connection's first segment within microseconds of it.

## A lost race counted as a flood

When two cores added to one row of the SYN cache at once, the loser reported a lost handshake. That made the gate unsure for 35 minutes with no flood: it took cookies on their own, and a drain
ran to its deadline. Yet the loser's SYN is dropped and gets no cookie, so nothing is lost. The simulation has one thread and could not see it, and the test with four threads looked only for missing
entries. It now counts reports too: 47,848 in 400,000 additions before the fix, and none after.

We found it by asking how the independent check could see a closed connection opened again with no flood (seed 1332789291), since that takes an unsure gate. It also takes a lost grave, and we did not show that either happened there.

## The chances, measured

| Event | Calculated | Trials | Expected | Counted |
| --- | --- | --- | --- | --- |
| A random echo passes the stamp's check | 2^-10 | 2^24 | 16,384 | 16,436 |
| It also names one of 1,800 members | 1,800 in 2^24 | 2^24 | 1,800 | 1,840 |
| A random bare ACK is a cookie at one unsure gate | 2^-22 | 2^32 | 1,024 | 1,061 |
| The same with data | 2^-23 | 2^32 | 512 | 510 |
| A random bare ACK at a gate whose cache is full and sure | under 2^-45 | 2^32 | 0 | 0 |
| Another boot's cookie at an unsure gate | 2^-9 | 2^19 | 1,024 | 1,094 |

Of the cookie's 24 bits of proof, one goes on trying two periods, and one on reading a bare ACK as a keepalive too. `tests/unit/packet_cookie_test.cpp` and `packet_stamp_test.cpp` make these counts.
