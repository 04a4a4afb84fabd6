# Reading the source as a newcomer, and building it from nothing

A model that had never seen the code followed one packet, its reply and one backend change through it, with only
[architecture.md](../docs/architecture.md) as a guide. It read the decision, both engines, the shortcut, the gate's main
classes, the poller, the lookups, the API, the committer and the set's exchange. It only sampled `lab/`, `src/os` and `tests/`.

## What misled, and what was done

| Found | Change |
| --- | --- |
| "One packet" in architecture.md named no file that moves one | A table of the steps, on both engines |
| `src/daemon` was 51 files of three programs | A folder for each, over what they share |
| The flag `sent_timestamp` stood beside the value `timestamp_sent` | `has_timestamps` |
| The gate's `probes` also held RSTs and SYNs | `take_for_kernel` |
| The controller was driven by other names than the balancer and the gate. Its `catch_up` was a read, and no kin of `CatchUp`. An effect's `verdict` was no `Verdict`. Ticket 0 meant something | `handle_message`, `take_datagrams`, `read`, `ruling`, `no_answer` |
| The set's exchange "lent" sets, which have nothing to do with the gate's loans | `being_fetched_` |
| Ten of the lab's types hid the product's, so that some files wrote `hover::Role` and `using Part` | Names of their own |
| `steering`, `plain_ip` and the lab's `layout` each had two jobs | `allowances`, `beacon` and `node` came out |
| A phone's bare segment, the echo's offset and the gate's capacity were each written two or three times | `build_from_phone`, `echo_at`, one constant |
| In `lab/`, `fleet` and `scenario` included each other, and so did `fleet` and `wire`. Nothing checked the lab, or stopped the gate from including the balancer | Two moves; `tools/check_layers.py` checks all of it |

A count of each declared name's uses found one that was dead, `LoanTable::max_capacity`, which now bounds the gate's capacity.

## What was left

- `wait_readable` returns a bit mask, and callers test `& 1`, `& 2`. An array would read better, but the gate's pacer shifts
  and merges these masks on the packet path.
- `place_syn` repeats a line of `forward`. Calling it would read the live table's word a second time, so a label could name
  another table than the one that placed the SYN.
- Of 26 pairs of places that share six lines, 25 are alike only in shape. The other is the first fields of `Segment` and
  `Packet`, one for building and one for parsing.
- `ControllerLoop` has its own three lines for what `ControlPort` does, since it is handed a socket that is already bound.
- The simulation reuses names such as `Network` and `Plan`, in a namespace of its own. `peek` is in `src/fleet` though only the
  lab and the tests call it, because it shares the envelope's layout.

## From nothing

The host was a minimal Debian 12 from `debootstrap`, with `git` and `make` added and an empty compiler cache, pinned to two
cores of a 32-core AMD EPYC virtual machine whose other cores were busy. No package was missing from `tools/packages.txt`.

| One run each | Seconds |
| --- | --- |
| `make demo`: packages, build, demo | 20 + 335 + 43 |
| `.ci/run` at `25b3cae`, on a second such host: packages | 85 |
| `make sanitize`: build, tests | 757 + 210 |
| `make test`: build and CTest, system tests | 504 + 1,859 |
| `make lint`, at `80b84a4` | 415 |

That `.ci/run` took 57 minutes and failed twice, neither time for want of cores. Lint stopped at mypy, before clang-tidy, and
etcd outlived a killed controller. Both are mended: at `5160a3e` the unit tests, the simulation and the 130 tests of the
files that had changed passed there. With lint in full the stages add up to 64 minutes; the whole was not run again.
Other processes took under a tenth of the two cores' busy time. One scenario skips itself below eight cores.

The demo also passes for an ordinary user, if `/dev/net/tun` has the mode that udev gives it. The tests load BPF programs, so
`make test` now asks for root at once.

### Where the time went

- **clang-tidy.** Sources are joined to pay for library headers once, but a single clash of private names, or one finding in a
  header, sent whole folders back to be checked file by file. A run with such a finding was stopped after 11 minutes on three
  cores. Now only the blamed sources go back, and the unit tests are joined too: 194 s on three cores. The first try joined
  tests of different namespaces, and 355 s was the result, since `hover::testing` hid GoogleTest's `testing`.
- **Beast under the sanitizers.** Two files took 146 and 99 s. The second takes 57 s without the fuzzer's coverage, and 27 s at
  `-O0`, which keeps every check and was chosen.
- **Waiting.** The daemons' sources waited for the BPF programs, which waited for every library below. The sanitized unit tests
  ran on one core for 119 s; their longest eighth takes 46 s. pytest dealt out neighbouring tests in runs, such as six
  scenarios to one worker; dealt singly, the durations above come to 246 s on eight workers (calculated).

## 0.3.0's gate

The same walk, over what had changed since 0.2.0.

| Found | Change |
| --- | --- |
| Nothing told a reader of `Gate` that packets may arrive in the middle of `tick()` | Its comment, `Host::survey`'s and architecture.md say so |
| The gate's shell also kept the loans file, where no unit test could reach it | `LoansFile` |
| A revival's made-up number was worked out twice, and a reminder spelled out what `to_phone` does | Once each |
| `ControlPort` had two ways to send, and one had no caller | Removed |
| wire.md's list of files lacked the loans | Added |

The folders still depend one way. Of 25 pairs of places that share six lines, the only real one is still `Segment` and `Packet`.

## One drain, again

A walk from `hover backend drain` to the gate's sweep. architecture.md named no file on the way, and stopped before the gate. It also had etcd
holding whole sets, and gates fetching every change. Those are mended, as is a comment that denied `Batch::add`'s outcome a version.
A field that the controller set for nobody is gone, and a function has a truer name. Left as they are:

- A set's epoch and counter are paired by hand in `Committer`, `Controller` and `Batch`, the last with an `age_of` of its own.
- `api_client.cpp` both finds the controllers and their credentials, and races requests among them.
- `hover` works out `waited_ms` once, so its own retries, for 5 s at most, do not backdate a drain. The deadline is then late, never early.
