"""Runs every check on a record."""

from collections import Counter

from . import audit, checks, stream_checks

CHECKS = [checks.connections_stay, checks.bytes_are_right, checks.waits_are_short, checks.no_other_kernel_gets_data,
          checks.draining_gets_nothing_new, checks.drains_end, checks.crashes_leave_no_strays,
          checks.crashes_cause_no_resets, checks.changes_last, checks.changes_spread, checks.cut_off_balancers_forward,
          checks.shares_are_fair, checks.silent_gates_are_left_out, checks.phones_connect,
          stream_checks.streams_are_whole, stream_checks.streams_keep_moving, stream_checks.waits_end_with_outages,
          stream_checks.resets_arrive, stream_checks.timestamps_never_go_back, stream_checks.kernel_passes_without_gate,
          audit.fleet_recovers, audit.operator_is_told_the_truth]


def judge(record):
    """Returns the breaches of each check that has any, and the figures."""
    seen = Counter({"faults": len(record.faults), "machine stalled, s": sum(end - at for at, end in record.stalls),
                    "network lock held, s": sum(end - at for at, end in record.locks),
                    "packets that a tap missed": record.missed})
    breaches = {check.__name__: lines for check in CHECKS if (lines := list(check(record, seen)))}
    return breaches, seen


def summary(breaches, seen):
    lines = [f"{round(value, 3):>10}  {name}" for name, value in seen.items()]
    for name, found in breaches.items():
        lines += [f"BROKEN {name}: {len(found)}", *(f"    {line}" for line in found[:5])]
    return "\n".join(lines if breaches else [*lines, "Every promise held."])
