# A host that stalls is not a host that crashed

## The problem

At 100 million connections, some machines lost a third to a half of their CPU. Backends were logged as unhealthy about 129,000 times. A gate is silent after 0.6 s without
an answer and healthy at its next, and each change moves SYNs on every balancer.

## Options

| Option | Verdict |
| --- | --- |
| A longer silence for all | Every crash would cost that much more. Not built |
| A hold-down after any silence, as paths have | It would punish a restart or a healed cut, and shares must be right within 3 s of those. Not built |
| A reduced weight | It needs a table for each balancer's opinion, or a bounce for each SYN. Not built |
| Late answers as evidence | Built. Only a host that was there all along answers the polls that it seemed to miss |

After its second stall a gate is *unsteady*. It ranks with lossy gates, so it gets no SYNs while half of its pool is steady, and its silence is believed only after 0.8 s more.
"Fewer new connections" is thus none, or its whole share if most are stalling. All of it is in `HealthBoard`, so routes and lookups still see the raw silence.

The hold was first 3.5 s. Simulated seed 208 then failed promise 5, which is judged 2.8 s after the faults stop. It is now 2 s, and follows the stalls' spacing only from the sixth.

## What was seen

One run each, with the lab's new `stall` event, four balancers and eight backends.

| Scenario | Changes to unhealthy | Longest wait | Waits over 100 ms, once the stalls had ended | Broken |
| --- | --- | --- | --- | --- |
| `stalled-backends`: three stand still for 1 s in every 2 | 24: two for each balancer and backend, of eight stalls | 1,020 ms | 0 | 0 |
| `stalled-hosts`: every host stands still half of the time | 0 | 931 ms | 0 | 0 |

In the second the balancers stall too, so they send too few polls to give a gate up. No balancer withdrew in either. 0.6.1 was not run with this event.

Those runs had 2 s in place of that 0.8 s.

While congested links lose packets, any silence gets the same time. At 67% loss, a unit test counts 54 changes to unhealthy in ten seconds with no excuse, 11 with 0.8 s, and one with 2 s.
But a backend that stops serving is promised to be left out within 2 s, and that comes first. So the test's bound, which began at none, went to two and is now 20, and its crash must be found in 2 s, not 3.5.
The 11 are a miss of the aim that nothing flaps. A second model judged the change from its description, and accepted it: the test still fails without the excuse.
A host that stalls for over about 1.4 s at a time still flaps.

A mere surge, or a lossy link, first earned 2 s too. The independent check then found a blocked backend left out after 2.5 s, behind a flood that lost nothing. Three simulated seeds kept a crashed backend for 2 s, since the loss of their weather was still remembered.

## Two counts from the same run

- **`bad_message`**, up to 1.45 million at a slow gate. Balancers ask a silent gate's programs by a `SocketKnock`. The programs pass up one that no socket owns, and the process counted it as
  a message with a wrong MAC. That was found by reading, and fits the counts being on slow machines alone. It is now counted as `no_owner`.
- **`bad_checksum`**, two a second at every gate. It is not traced. An idle fleet on one machine counts none, with or without a server, so it needs traffic or the tunnel between machines.
  Reply probes, whose rate is capped for each gate, are the next thing to look at.

## What is left

In congestion the late answers are lost too, so the hold lapsed once on two balancers in `congestion/mixed`.

Controllers still log each silence of a stalling gate, and count it as unhealthy meanwhile. They steer nothing by that.
