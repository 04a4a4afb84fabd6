# Merging an upload's segments after the judgement

## The problem, and how we knew

A card's driver merges a burst of TCP segments into one buffer (GRO), so TCP, netfilter and the server's wake-up run once for dozens. It does not look inside our tunnel, and the gate unwraps after it. So a backend took and acknowledged an
upload segment by segment, at three times the CPU of a direct path.

`hover-lab bench --only upload` sends one upload by real TCP over two veth hops, and checks every byte. The phone, the hop and the backend have a core each. The hop is an XDP program that wraps as a balancer does, or for the direct path
does not. Both paths have GRO and no checksum offload. That is kind to the gate: with a card that checks sums, the direct path gets cheaper, and the fleet's does only if the card gives the whole frame's sum.

## Options

| Option | |
| --- | --- |
| GRO of UDP, on the data port | Not built. It needs a checksum in the outer header, and leaves each inner header among the payloads |
| The kernel's own GUE socket, which merges TCP inside the tunnel | Not built: the machine's kernel lacks it. It would also take the port, which carries polls |
| Unwrap in XDP on each backend, and judge what the driver has merged | Not built. It is the one way to the direct path's cost, but needs the driver's support, resets the device, and takes the host's one XDP hook |
| Merge first in a veth pair, and judge once | Its bound was built: `experiments/gate-merge-unjudged.patch` judges no full segment at all. A bounce would have to be wrapped and cut up again |
| **Judge each segment, then merge in a veth pair** | No rule changes |

Medians and ranges of four rounds in turn, on a virtual machine that ran nothing else. Its host took CPU from it in the last two.

| | Gbit/s | Share of the direct rate, by round | The backend's ns per KiB |
| --- | --- | --- | --- |
| Direct | 4.3 (2.2-8.0) | | 1,230 (780-1,360) |
| 0.3.0 | 2.3 (1.5-3.0) | 0.37, 0.38, 0.68, 0.77 | 3,500 (2,620-4,540) |
| This gate before | 2.0 (1.5-2.5) | 0.31, 0.44, 0.66, 0.50 | 3,480 (2,920-4,020) |
| **Judged, then merged** | 3.1 (1.8-4.6) | 0.57, 0.60, 0.82, 0.87 | 2,430 (1,710-2,850) |
| Merged and never judged | 3.7 (1.7-5.5) | 0.69, 0.77, 0.77, 0.96 | 1,960 (1,380-2,280) |

The undisturbed rounds are the ones to believe, so **the target of three quarters is missed, at 0.6**. Judging is two fifths of the extra CPU, and merging first might just reach the target. The rest is each segment's own way up to the filter and down into the
veth, which no design in traffic control avoids. In a profile no function of that way has 5% of the time.

An earlier form of the benchmark had a paced sender and a window of 400 kB, which makes bursts short. On an idle machine, in four rounds, a KiB cost 1,100 ns directly, 3,550 in 0.3.0, 2,820 without the merger, 2,380 with it and 1,950 unjudged.
So a slow upload gains less. That form also showed 78% of the direct path's rate, which meets the target and means nothing: no core was busy, and it timed the path's delay.

## What it must not break

| Danger | What prevents it |
| --- | --- |
| A short last segment or a FIN overtakes those that are held | Whatever is ahead of its socket goes through the merger too. That needs no memory: a segment that is next in turn has nothing before it |
| A message waits for nothing | One with PSH that is next in turn goes straight on, as does all of a connection's first 128 KiB |
| The socket goes meanwhile, and the kernel resets its phone | The merged buffer is matched with the socket again |
| A firewall or reverse-path filter sees a strange device | The buffer goes back in by the fleet's device. With several of those, only one's segments are merged |
| The pair is deleted while the process is dead | The programs use it for a second after the process last found it whole. So a dead gate's uploads cost what they did before |
| Every backend pays for two devices with a queue for each core | They are made at the first upload, and removed as the gate stops |

A test found that mending by bringing the far end up was not enough. Linux acts on a carrier later, and until then the near end drops everything. Asking for the device's state makes it act at once.
