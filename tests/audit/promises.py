"""P1, P2 and P4 to P7, for one turbine. Each check yields a sentence for each breach."""

import bisect
import math
from collections import defaultdict, namedtuple
from itertools import pairwise

SLACK = 2  # cycles; how far the audit's own times may be off
LOST_LIMIT = 200  # cycles after its fault for which a replica may count as lost
WATCHDOG_CYCLES = 5
RIDE_THROUGH_CYCLES = 50

Outage = namedtuple("Outage", "first last stop")
Stop = namedtuple("Stop", "cycle resumed is_short")


def accepted(turbine, *kinds):
    return [row for row in turbine.commands if row.accepted and row.kind in kinds]


def outages(turbine):
    """Each run of cycles without a command, up to the stop that ended it, if one did."""
    rows = accepted(turbine, "control", "safe_stop", "watchdog")
    for first, last in turbine.lives:
        for before, after in pairwise(row for row in rows if first <= row.cycle <= last):
            if before.kind == "control" and after.kind != "control":
                yield Outage(before.cycle + 1, after.cycle, after.kind)
            elif before.kind == "control" and after.cycle > before.cycle + 1:
                yield Outage(before.cycle + 1, after.cycle - 1, None)


def stops(turbine):
    """Each with the cycle of the next command, and whether that was within the ride-through."""
    commanded = sorted(row.cycle for row in accepted(turbine, "control"))
    for row in accepted(turbine, "safe_stop", "watchdog"):
        place = bisect.bisect(commanded, row.cycle)
        resumed = commanded[place] if place < len(commanded) else math.inf
        yield Stop(row.cycle, resumed, resumed - row.cycle <= RIDE_THROUGH_CYCLES)


def lost_seats(turbine, first, last):
    return {
        seat
        for fault in turbine.faults
        if fault.begin - SLACK <= last and first <= min(fault.healed, fault.end + LOST_LIMIT)
        for seat in fault.seats
    }


def plant_lost(turbine, cycle):
    return any(begin - SLACK <= cycle <= healed for begin, healed in turbine.plant_faults)


def stalled(turbine, first, last):
    """The nodes that a stall of the machine excuses in any of these cycles. It excuses those that
    it overlaps and one after, but the plant only where its sample was late or absent."""
    nodes = set()
    for node, begin, end in turbine.stalls:
        if begin < last + 1 and first - 1 < end:
            low, high = max(first, math.floor(begin)), min(last, math.ceil(end))
            if node != "plant" or any(low <= b and a <= high for a, b in turbine.late):
                nodes.add(node)
    return nodes


def is_down(turbine, cycle, stalls):
    nodes = lost_seats(turbine, cycle, cycle) | stalls
    return "plant" in nodes or len(nodes) >= 2


def three_in_a_row(cycles):
    return any(later == cycle + 2 for cycle, later in zip(cycles, cycles[2:]))


def blame(turbine, outage):
    """Who answers for an outage: "faults", "machine" or "tidal". None if it is short.

    Each cycle is judged by itself. Two in a row may be left without an excuse, but stalls excuse a
    stop only if they leave none.
    """
    if outage.last - outage.first < 2 and not outage.stop:
        return None
    cycles = range(outage.first, outage.last + 1)
    owed = [n for n in cycles if not plant_lost(turbine, n) and not is_down(turbine, n, set())]
    if len(owed) < len(cycles) and not three_in_a_row(owed):
        return "faults"
    owed = [n for n in owed if not is_down(turbine, n, stalled(turbine, n, n))]
    return "tidal" if three_in_a_row(owed) or (owed and outage.stop) else "machine"


def unserved(turbine):
    """The cycles without a command, and all cycles, from the turbine's first command on."""
    commanded = [row.cycle for row in accepted(turbine, "control")]
    if not commanded:
        return 0, 0
    gaps = zip(turbine.gap_ends[::2], turbine.gap_ends[1::2])
    missing = sum(end - first for (_, first), (_, end) in gaps if first > commanded[0])
    return missing, missing + len(commanded)


def one_command(turbine):
    controls = accepted(turbine, "control")
    for before, after in pairwise(accepted(turbine, "control", "safe_stop", "watchdog")):
        if after.cycle <= before.cycle:
            yield f"cycle {after.cycle} was accepted after cycle {before.cycle}"
    for before, after in pairwise(controls):
        if after.epoch < before.epoch:
            yield f"cycle {after.cycle}: a deposed leader was obeyed"
        if after.epoch == before.epoch and after.replica != before.replica:
            yield f"cycle {after.cycle}: two leaders share epoch {after.epoch}"
    for row in controls:
        if row.arrival != row.cycle or not 0 <= row.pitch <= 90:
            yield f"a late or impossible command was accepted: {row}"


def agreement(turbine):
    states = {}
    for row in turbine.hashes:
        if states.setdefault(row.cycle, row[2:]) != row[2:]:
            yield f"cycle {row.cycle}: replicas disagree"
    for row in accepted(turbine, "control"):
        if row.cycle in states and states[row.cycle][1] != row.revision:
            yield f"cycle {row.cycle}: the command is of another revision than the state"


def service(turbine):
    if not accepted(turbine, "control"):
        yield "never commanded"
    for outage in outages(turbine):
        if blame(turbine, outage) == "tidal":
            lost = lost_seats(turbine, outage.first, outage.last)
            yield f"{outage}, with seats {sorted(lost)} lost and no stall to explain it all"


def spells(turbine, openers, closers):
    """(seat, first, last) from each opening event to that replica's next closing one."""
    opened = {}
    for event in sorted(turbine.events, key=lambda event: event.cycle):
        if event.name in openers:
            opened.setdefault(event.replica, event.cycle)
        elif event.name in closers and event.replica in opened:
            yield event.replica, opened.pop(event.replica), event.cycle
    yield from ((seat, first, float("inf")) for seat, first in opened.items())


def within(rows, seat, first, last):
    return [row.cycle for row in rows if row.replica == seat and first < row.cycle < last]


def silence(turbine):
    sent = [row for row in turbine.commands if row.kind == "control"]
    for seat, first, last in spells(turbine, {"started", "unsure"}, {"sure"}):
        if cycles := within(sent, seat, first, last):
            yield f"seat {seat} commanded cycle {cycles[0]} while unsure of the time"


def safe_stop(turbine):
    controls = accepted(turbine, "control")
    stops = accepted(turbine, "safe_stop", "watchdog")
    for fault in turbine.faults:
        if len(fault.seats) < 2 or fault.held is None:
            continue
        if any(fault.held + SLACK < row.cycle < fault.released - SLACK for row in controls):
            yield f"commanded by one replica alone during: {fault.name}"
    for outage in (one for one in outages(turbine) if not plant_lost(turbine, one.first)):
        stalls = stalled(turbine, outage.first, outage.last)
        lost = lost_seats(turbine, outage.first, outage.last)
        cycles = range(outage.first, outage.last + 1)
        if sum("plant" not in stalled(turbine, n, n) for n in cycles) > WATCHDOG_CYCLES:
            yield f"ran on without commands: {outage}"
        if outage.stop == "watchdog" and len(lost) < 3 and stalls <= lost:
            yield f"a survivor left the stop to the watchdog: {outage}"
    restarts = [
        request
        for request in turbine.requests
        if request.name == "restart" and request.answers[0].outcome != "refused"
    ]
    for stop in stops:
        resumed = next((row.cycle for row in controls if row.cycle > stop.cycle), None)
        if resumed and not any(stop.cycle - SLACK < one.sent < resumed + SLACK for one in restarts):
            yield f"the stop of cycle {stop.cycle} came loose in cycle {resumed}"


def rejoining(turbine):
    sent = [row for row in turbine.commands if row.kind == "control"]
    for seat, first, last in spells(turbine, {"started"}, {"admitted"}):
        if cycles := within(turbine.hashes + sent, seat, first, last - 1):
            yield f"seat {seat} took part in cycle {cycles[0]}, before it was admitted"
    noted = defaultdict(list)
    for event in turbine.events:
        noted[event.replica, event.name].append(event.cycle)
    for fault in (fault for fault in turbine.faults if len(fault.seats) == 1):
        (seat,) = fault.seats
        window = fault.end - SLACK, fault.end + LOST_LIMIT
        if fault.kills and not any(fault.begin < at < window[1] for at in noted[seat, "whole"]):
            yield f"seat {seat} was not whole 2 s after cycle {fault.end:.0f}: {fault.name}"
        if not within(turbine.hashes, seat, *window):
            yield f"seat {seat} decided nothing for 2 s after cycle {fault.end:.0f}: {fault.name}"
