"""Runs every check on a record."""

from collections import Counter

from . import audit, checks, packet_checks, story, stream_checks
from .breach import Breach

CHECKS = [checks.connections_stay, checks.bytes_are_right, checks.one_server_accepts, checks.terms_agree,
          checks.waits_are_short, checks.no_other_kernel_gets_data, checks.draining_gets_nothing_new, checks.drains_end,
          checks.drained_means_empty, checks.crashes_leave_no_strays, checks.silence_resets_nobody,
          checks.changes_last, checks.changes_spread, checks.changes_reach_the_cut_off,
          checks.cut_off_balancers_forward, checks.shares_are_fair, checks.silent_gates_are_left_out,
          checks.phones_connect, stream_checks.streams_are_whole, stream_checks.streams_keep_moving,
          stream_checks.waits_end_with_outages, stream_checks.kernel_passes_without_gate,
          packet_checks.tries_are_lost_only_to_faults, packet_checks.heard_handshakes_finish,
          packet_checks.resets_arrive, packet_checks.timestamps_never_go_back, packet_checks.floods_draw_little,
          checks.servers_keep_connections, checks.ailing_backends_are_left_out, checks.settings_take_effect,
          packet_checks.gone_connections_are_reset, packet_checks.repeats_keep_their_budget,
          audit.fleet_recovers, audit.operator_is_told_the_truth]


def judge(record):
    """Returns the breaches of each check that has any, and the figures."""
    seen = Counter({**record.costs, "faults": len(record.faults),
                    "machine stalled, s": sum(end - at for at, end in record.stalls),
                    "network lock held, s": sum(end - at for at, end in record.locks),
                    "packets that a tap missed": record.missed,
                    "captures that missed packets": len(record.sightings.overflowed())})
    breaches = {check.__name__: lines for check in CHECKS if (lines := list(check(record, seen)))}
    return breaches, seen


def summary(record, breaches, seen, stories):
    """The figures, and for each broken check its first breaches, so many of them with their calls' stories."""
    lines = [f"{round(value, 3):>10}  {name}" for name, value in seen.items()]
    for name, found in breaches.items():
        lines.append(f"BROKEN {name}: {len(found)}")
        for index, breach in enumerate(found[:max(stories, 5)]):
            lines.append(f"    {breach}")
            if index < stories and isinstance(breach, Breach):
                lines += [f"        {line}" for line in story.tell(record, breach.call, breach.start, breach.end)]
    return "\n".join(lines if breaches else [*lines, "Every promise held."])
