# Short paths, and segments that are not tied to their socket

## The problem

Gates take most of a fleet's CPU. A packet and its reply cost half as much again as behind a bare decapsulator, although nearly every one is a plain segment of an established socket.

## What changed

1. [Direct replies](direct-replies.md).
2. An established socket's segment is no longer tied to it with `bpf_sk_assign`, which made TCP look up a route for each. The rule was "no listener sees the segment". It is now "no wrong RST leaves".
3. Short paths in and out take a plain segment of a socket that is repairing no loss, and decline all else untouched. They use the same view of the socket and the same functions of a splice as the long ones.
   The compiler drops the reads that they do not need. Three differential tests hold the second parser and both paths against the long ones.
4. A reply counted as a repeat if it was before the end of all that was *queued*, so every one with a payload drew reply probes. It is now compared with what has been sent.

A rebase showed why the paths must share their logic. A splice had begun to say how its stamps count, and the short path out, which read `stamped` by itself, would have missed that. It now calls `Splice::translate`.

## Figures

`hover-lab bench --only whole-path --rounds 7 --beside-gate OLD/hover`, three runs on a quiet virtual machine (AMD EPYC, Linux 6.18), as multiples of the decapsulator.

| Work | 0.6.1 | Now | Target |
| --- | --- | --- | --- |
| A packet and its reply | 1.56, 1.46, 1.49 | 1.18, 1.20, 1.16 | 1.10 |
| Behind a firewall | 1.48, 1.48, 1.45 | 1.17, 1.20, 1.16 | 1.15 |
| At 3,333 a second | 1.58, 1.65, 1.59 | 1.16, 1.18, 1.20 | 1.15 |
| A download | 1.61, 1.61, 1.67 | 1.12, 1.14, 1.17 | 1.12 |
| An upload, without FOU | 1.15, 1.17, 1.14 | 0.97, 0.94, 0.96 | 1.05 |
| A connection | 1.51, 1.46, 1.44 | 1.45, 1.37, 1.35 | 1.2 |
| A fake SYN | 0.73, 0.70, 0.71 | 0.88, 0.83, 0.87 | |
| At rest, ms a second, with 1,000 connections | 16.7, 15.8, 13.5 | 13.4, 14.0, 12.1 | 5 |

The floor scored 1.05 to 1.13 for a packet and its reply. A connection behind a firewall was timed only once, on a busy machine: 1.53 against 1.67.

The changes were not timed apart here. The prototype had each gain about 0.1 or less by itself, and reached 1.09 on another kernel and machine. It lacked the netfilter program, which runs for each reply.
That is our guess at part of the gap, and it has not been measured.

## A test that still held the old rule

`test_segments_that_race_an_abort_never_reach_the_listener` counted the kernel's RSTs, and wanted one for each abort. It passed when segments were untied, and failed in the second whole run with 201 for 200.
[It had done the same once before](../gate-cost.md#what-was-kept-and-then-taken-back), when we took the change back. We should have replaced it on the day that the rule changed.
It now reads the clients' side under the same load: each aborted client gets RSTs at exactly the number that it awaits, and nobody else gets any. In 8 rounds a segment met the listener twice, and both RSTs were right.
A second model found it stricter for what a client sees. It no longer bounds right duplicates, and it does not force the race. `test_segment_outlives_its_socket.py` forces it, but only for a move, on IPv4 with timestamps.
