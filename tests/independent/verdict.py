"""Runs every check on a record."""

from collections import Counter

from . import audit, story
from .breach import Breach
from .causes import longest_in_router
from .checks import changes, connections, drains, floods, handshakes, nodes, placement, resets, strays, waits

CHECKS = [
    connections.connections_stay, connections.servers_keep_connections, connections.bytes_are_right,
    connections.streams_are_whole, connections.timestamps_never_go_back,
    handshakes.heard_handshakes_finish, handshakes.unanswered_handshakes_are_repeated,
    handshakes.one_server_accepts, handshakes.terms_agree,
    waits.waits_are_short, waits.streams_keep_moving, waits.waits_end_with_outages, waits.kernel_passes_without_gate,
    waits.tries_are_lost_only_to_faults,
    resets.resets_arrive, resets.gone_connections_are_reset, resets.silence_resets_nobody,
    drains.draining_gets_nothing_new, drains.drains_end, drains.drained_means_empty,
    strays.no_other_kernel_gets_data, strays.crashes_leave_no_strays,
    changes.changes_last, changes.changes_spread, changes.changes_reach_the_cut_off, changes.cut_off_balancers_forward,
    changes.settings_take_effect,
    placement.phones_connect, placement.shares_are_fair, placement.silent_gates_are_left_out,
    placement.ailing_backends_are_left_out,
    floods.floods_draw_little, floods.repeats_keep_their_budget,
    nodes.processes_end_only_when_told, nodes.balancers_stay_in_service,
    audit.fleet_recovers, audit.operator_is_told_the_truth]


def judge(record):
    """Returns the breaches of each check that has any, and the figures."""
    began = min(call.dialled for call in record.calls.values())
    seen = Counter({**record.costs, "faults": len(record.faults),
                    "machine stalled, s": sum(end - at for at, end in record.stalls),
                    "network lock held, s": sum(end - at for at, end in record.locks),
                    "longest in the lab's router, s": longest_in_router(record),
                    "slow or lost between machines": sum(began < at < record.switched_off for at in record.congestion),
                    "packets that a card dropped": sum(inward + outward for *_, inward, outward in record.card_drops),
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
    if breaches:
        lines += [f"{node} dropped since its start: {drops}" for node, drops in record.audit.get("drops", {}).items()]
    return "\n".join(lines if breaches else [*lines, "Every promise held."])
