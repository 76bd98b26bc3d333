"""Checks of control, for one turbine: P1, P2 and P4 to P7 of docs/promises.md, and deputies.

Each check yields one sentence for each breach.
"""

import bisect
import math
from collections import defaultdict, namedtuple
from itertools import pairwise

from judge import restarts
from judge.history import LOST_LIMIT, within

SLACK = 2  # cycles by which the clients' and the faults' times may be off
WATCHDOG_CYCLES = 5
LATE_WATCHDOG_CYCLES = 20
RIDE_THROUGH_CYCLES = 50
RESUME_CYCLES = 10  # from the end of a pause to the release of its stop
BUDGET_CYCLES, REFILL_CYCLES, REVERSAL_CYCLES = 1000, 6000, 20
# These faults also kill the writer of the records, and with it up to this many cycles of records.
RECORD_LOSING_FAULTS, UNWRITTEN_CYCLES = ("power cut", "replace a dead host", "lose a host"), 100
IN_WITHHELD_CYCLES = ", in cycles that the machine withheld"  # ends a finding that it may explain

# `undecided` is the first cycle after the last decision. It precedes `first` if deputies served.
Outage = namedtuple("Outage", "first last stop undecided")
Stop = namedtuple("Stop", "cycle resumed is_short")


def accepted(turbine, *kinds):
    return [row for row in turbine.commands if row.accepted and row.kind in kinds]


def last_decision(turbine, command):
    """The newest decision from which this command can have come."""
    if command.reason != "deputy":
        return command.cycle
    return max((row.cycle for row in turbine.hashes if row.cycle <= command.cycle), default=0)


def outages(turbine):
    """Each run of cycles without a command, up to the stop that ended it, if one did."""
    rows = accepted(turbine, "control", "safe_stop", "watchdog")
    for first, last in turbine.boots:
        for before, after in pairwise(row for row in rows if first <= row.cycle <= last):
            stop = None if after.kind == "control" else after.kind
            if before.kind == "control" and (stop or after.cycle > before.cycle + 1):
                undecided = last_decision(turbine, before) + 1
                yield Outage(before.cycle + 1, after.cycle - (not stop), stop, undecided)


def stops(turbine):
    """Each stop, with the cycle of the next command and whether that came within the
    ride-through."""
    commanded = sorted(row.cycle for row in accepted(turbine, "control"))
    for row in accepted(turbine, "safe_stop", "watchdog"):
        place = bisect.bisect(commanded, row.cycle)
        resumed = commanded[place] if place < len(commanded) else math.inf
        yield Stop(row.cycle, resumed, resumed - row.cycle <= RIDE_THROUGH_CYCLES)


def lost_replicas(turbine, first, last):
    return {
        replica
        for fault in turbine.faults
        if fault.begin - SLACK <= last and first <= min(fault.healed, fault.end + LOST_LIMIT)
        for replica in fault.replicas
    }


def plant_lost(turbine, cycle):
    return any(begin - SLACK <= cycle <= healed for begin, healed in turbine.plant_faults)


def was_late(turbine, first, last):
    return bool(turbine.late.touching(first, last))


def stalled(turbine, first, last):
    """The nodes that a stall of the machine excuses in any of these cycles. A stall excuses the
    cycles that it overlaps and one more, but the plant only where its sample was late or absent."""
    nodes = set()
    for begin, end, node, _ in turbine.stalls.touching(first - 1, last + 1):
        if begin < last + 1 and first - 1 < end:
            low, high = max(first, math.floor(begin)), min(last, math.ceil(end))
            if node != "plant" or was_late(turbine, low, high):
                nodes.add(node)
    return nodes


def is_down(turbine, cycle, stalls):
    nodes = lost_replicas(turbine, cycle, cycle) | stalls
    return "plant" in nodes or len(nodes) >= 2


def three_in_a_row(cycles):
    return any(later == cycle + 2 for cycle, later in zip(cycles, cycles[2:]))


def blame(turbine, outage):
    """What caused an outage: "faults", "machine" or "tidal". None for a gap that P4 allows. Each
    cycle is judged by itself. Two in a row may remain unexcused, but stalls excuse a stop only if
    they excuse all of its cycles."""
    if outage.last - outage.first < 2 and not outage.stop:
        return None
    cycles = range(outage.undecided if outage.stop else outage.first, outage.last + 1)
    owed = [n for n in cycles if not plant_lost(turbine, n) and not is_down(turbine, n, set())]
    if len(owed) < len(cycles) and not three_in_a_row(owed):
        return "faults"
    owed = [n for n in owed if not is_down(turbine, n, stalled(turbine, n, n))]
    return "tidal" if three_in_a_row(owed) or (owed and outage.stop) else "machine"


def was_withheld(turbine, first, last):
    """Whether any of these cycles is one whose service nobody can judge; see `add_stalls`."""
    return bool(turbine.withheld.touching(first, last + 1))


def is_starved(turbine, outage):
    """Whether an outage is within P4 once its withheld cycles are left out too."""
    cycles = range(outage.undecided if outage.stop else outage.first, outage.last + 1)
    owed = [n for n in cycles if not plant_lost(turbine, n)]
    owed = [n for n in owed if not is_down(turbine, n, stalled(turbine, n, n))]
    left = [n for n in owed if not was_withheld(turbine, n, n)]
    return len(left) < len(owed) and not three_in_a_row(left)


def unserved(turbine):
    """The cycles without a command, and all cycles, from the turbine's first command on."""
    commanded = [row.cycle for row in accepted(turbine, "control")]
    if not commanded:
        return 0, 0
    missing = sum(gap.last + 1 - gap.first for gap in turbine.gaps if gap.first > commanded[0])
    return missing, missing + len(commanded)


def one_command(turbine):
    """P1: at most one command a cycle, on time, and none from a deposed leader."""
    controls = accepted(turbine, "control")
    for before, after in pairwise(accepted(turbine, "control", "safe_stop", "watchdog")):
        if after.cycle <= before.cycle:
            yield f"cycle {after.cycle} was accepted after cycle {before.cycle}"
    for before, after in pairwise(controls):
        if after.epoch < before.epoch:
            yield f"cycle {after.cycle}: a deposed leader was obeyed"
    for before, after in pairwise(row for row in controls if row.reason != "deputy"):
        if after.epoch == before.epoch and after.replica != before.replica:
            yield f"cycle {after.cycle}: two leaders share epoch {after.epoch}"
    for row in controls:
        if row.arrival != row.cycle or not 0 <= row.pitch <= 90:
            yield f"a late or impossible command was accepted: {row}"


def agreement(turbine):
    """P2: replicas have one hash and one revision for each cycle, and the command has that
    revision."""
    states = {}
    for row in turbine.hashes:
        if states.setdefault(row.cycle, row[2:]) != row[2:]:
            yield f"cycle {row.cycle}: replicas disagree"
    for row in accepted(turbine, "control"):
        if row.cycle in states and states[row.cycle][1] != row.revision:
            yield f"cycle {row.cycle}: the command is of another revision than the state"


def may_be_unwritten(turbine, cycle, voters=()):
    """Whether a fault can have destroyed this cycle's records. Once a lost host is dead, the other
    hosts' records are complete. An evacuated host takes only its own replica's, so it counts only
    if that is among `voters`."""

    def end(cut):
        return cut.end if cut.name == "power cut" else cut.dead + SLACK

    for replica, killed in turbine.evacuated_kills:
        if replica in voters and killed - UNWRITTEN_CYCLES < cycle < killed + SLACK:
            return True
    cuts = (fault for fault in turbine.faults if fault.name in RECORD_LOSING_FAULTS)
    return any(cut.begin - UNWRITTEN_CYCLES < cycle < end(cut) for cut in cuts)


def majority_behind_each(turbine):
    """P1: the leader, and the member whose vote the turbine counted, computed the same state for
    each command that is not a deputy's. Any other may only have been catching up. A voter learns
    that it was obeyed only from the next sample, which it may never get."""
    joining = list(intervals(turbine, {"started"}, {"admitted"}))
    votes = [row for row in turbine.unconfirmed
             if not any(replica == row.replica and first < row.cycle < last for replica, first, last in joining)]
    states = defaultdict(lambda: defaultdict(set))
    for row in turbine.hashes + votes:
        states[row.cycle][row.hash].add(row.replica)
    for row in accepted(turbine, "control"):
        pair = {row.replica, turbine.seconders.get(row.cycle)}
        is_backed = len(pair) == 2 and any(pair <= voters for voters in states[row.cycle].values())
        if row.reason != "deputy" and not is_backed:
            if not may_be_unwritten(turbine, row.cycle, pair):
                yield f"cycle {row.cycle}: the command that was obeyed had no two voters with one state"


def deputies(turbine):
    """A deputy commands only within the horizon, never after a stop, and with no older revision."""
    revisions = {row.cycle: row.revision for row in turbine.hashes}
    rows = accepted(turbine, "control", "safe_stop", "watchdog")
    for (first, last), horizon in zip(turbine.boots, turbine.horizons):
        for before, row in pairwise([None, *(one for one in rows if first <= one.cycle <= last)]):
            if row.reason != "deputy":
                continue
            if not before or before.kind != "control":
                yield f"cycle {row.cycle}: a deputy started a turbine that was stopped"
            bases = [revisions[n] for n in range(row.cycle - horizon, row.cycle) if n in revisions]
            if not bases and not (horizon and may_be_unwritten(turbine, row.cycle)):
                yield f"cycle {row.cycle}: a deputy was obeyed beyond the horizon of {horizon}"
            if row.revision < max(bases, default=0):
                yield f"cycle {row.cycle}: a deputy went back to revision {row.revision}"


def service(turbine):
    """P4: no gap over two cycles and no stop, unless two replicas or the plant were down."""
    if not accepted(turbine, "control"):
        yield "never commanded"
    for outage in outages(turbine):
        if blame(turbine, outage) == "tidal":
            lost = lost_replicas(turbine, outage.first, outage.last)
            text = f"{outage}, with replicas {sorted(lost)} lost and no stall to explain it all"
            yield text + IN_WITHHELD_CYCLES * is_starved(turbine, outage)


def intervals(turbine, openers, closers):
    """(replica, first, last) from each opening event to that replica's next closing event."""
    opened = {}
    for event in sorted(turbine.events, key=lambda event: event.cycle):
        if event.name in openers:
            opened.setdefault(event.replica, event.cycle)
        elif event.name in closers and event.replica in opened:
            yield event.replica, opened.pop(event.replica), event.cycle
    yield from ((replica, first, float("inf")) for replica, first in opened.items())


def unsynchronized_is_silent(turbine):
    """P5: a replica sends no command while its clock is not synchronized."""
    sent = [row for row in turbine.commands if row.kind == "control"]
    for replica, first, last in intervals(turbine, {"started", "unsure"}, {"sure"}):
        if cycles := within(sent, replica, first, last):
            yield f"replica {replica} commanded cycle {cycles[0]} while unsynchronized"


def plant_may_have_slept(turbine, cycle):
    """Whether the test or the machine can have kept the plant from opening this cycle."""
    asleep = any(begin - SLACK <= cycle <= end + SLACK for begin, end in turbine.plant_sleeps)
    return asleep and was_late(turbine, cycle, cycle) or "plant" in stalled(turbine, cycle, cycle)


def safe_stop(turbine):
    """P6: one replica alone is no majority, and a turbine without commands stops in time."""
    majority = [row for row in accepted(turbine, "control") if row.reason != "deputy"]
    for fault in turbine.faults:
        if len(fault.replicas) < 2 or fault.held is None:
            continue
        if any(fault.held + SLACK < row.cycle < fault.released - SLACK for row in majority):
            yield f"commanded by one replica alone during: {fault.name}"
    for outage in outages(turbine):
        span = outage.undecided, outage.last
        opened = [n for n in range(span[0], span[1] + 1) if not plant_may_have_slept(turbine, n)]
        for begin, healed in turbine.plant_kills:  # a plant restarts with its turbines stopped
            opened = [n for n in opened if not begin - SLACK <= n <= healed]
        timely = [n for n in opened if not (plant_lost(turbine, n) and was_late(turbine, n, n))]
        if len(timely) > WATCHDOG_CYCLES or len(opened) > LATE_WATCHDOG_CYCLES:
            yield f"ran on for {len(opened)} opened cycles, {len(timely)} of them on time: {outage}"
        lost = lost_replicas(turbine, *span)
        if outage.stop == "watchdog" and len(lost) < 3 and stalled(turbine, *span) <= lost:
            if not any(plant_lost(turbine, n) for n in span):
                yield f"a survivor left the stop to the watchdog: {outage}"


def was_restarted(turbine, since, resumed):
    return any(
        since - SLACK < request.sent < resumed + SLACK and request.answers[0].outcome != "refused"
        for request in turbine.requests
        if request.name == "restart"
    )


def budgets(turbine):
    """Each stop, with the cycles that the ride-through budget had left for it."""
    left, then = BUDGET_CYCLES, -math.inf
    for stop in stops(turbine):
        left = min(BUDGET_CYCLES, left + (stop.cycle - then) * BUDGET_CYCLES / REFILL_CYCLES)
        then = stop.cycle
        yield stop, left - REVERSAL_CYCLES
        if stop.is_short and not was_restarted(turbine, stop.cycle, stop.resumed):
            left -= REVERSAL_CYCLES + stop.resumed - stop.cycle


def lost_volatile_state(turbine, stop):
    """Whether the entire unit, or its plant, was killed. The episode of overlapping faults names
    all three replicas, but may kill none."""
    kills = (one for one in turbine.faults if one.kills and len(one.replicas) == 3)
    kills = (one for one in kills if one.name != "overlapping faults")
    return any(stop.cycle - WATCHDOG_CYCLES <= one.end < stop.resumed for one in kills)


def releases(turbine):
    """P6: a stop that no operator ended must have met every condition for a ride-through, or
    for an automatic restart."""
    automatic = []
    controls = (row for row in turbine.commands if row.kind == "control")
    held = {row.cycle for row in controls if row.reason == "latched"}
    shown = {one.row["stop"]["since"] for one in turbine.readings if "stop" in one.row}
    for stop, budget in budgets(turbine):
        held_here = {cycle for cycle in held if stop.cycle < cycle < stop.resumed}
        held -= held_here
        if stop.resumed == math.inf or was_restarted(turbine, stop.cycle, stop.resumed):
            continue
        if turbine.restart and not stop.is_short:
            automatic.append((stop.cycle, stop.resumed))
            continue
        run_up = range(min(sorted(held_here)[-2:], default=stop.resumed), stop.resumed)
        broken = any(n not in held_here and not was_late(turbine, n, n) for n in run_up)
        spent = (stop.resumed - stop.cycle) * (1 - BUDGET_CYCLES / REFILL_CYCLES)
        for is_wrong, why in [
            (not stop.is_short, "too late"),
            (len(held_here) < 2 or broken, "without three commands in a row"),
            (spent > budget + 1, "beyond the budget"),
            (lost_volatile_state(turbine, stop), "after the unit or the plant was killed"),
            (stop.cycle in shown, "after it was shown as latched"),
        ]:
            if is_wrong:
                yield f"the stop of cycle {stop.cycle} was released in cycle {stop.resumed}, {why}"
    commanded = [row.cycle for row in accepted(turbine, "control")]
    for before, after in pairwise(commanded if held else []):  # a trip has no row of its own
        is_trip = after > before + 1 and any(before < n < after for n in held)
        if not is_trip or was_restarted(turbine, before, after):
            continue
        if turbine.restart:
            automatic.append((before, after))
        else:
            yield f"the trip after cycle {before} was released in cycle {after}"
    for since, resumed in automatic:
        earlier = [end for _, end in automatic if end < resumed]
        for why in restarts.objections(turbine, since, resumed, earlier):
            yield f"the stop of cycle {since} ended by itself in cycle {resumed}, {why}"


def ride_through(turbine):
    """P6: after a short pause, ten cycles with a majority and the plant release the stop."""
    for stop, budget in budgets(turbine):
        causes = [one for one in turbine.faults if one.begin - SLACK <= stop.cycle <= one.healed]
        if not causes or any(one.kills for one in causes) or plant_lost(turbine, stop.cycle):
            continue
        back = math.ceil(max(stop.cycle, *(one.end for one in causes))) + SLACK
        end = min(stop.resumed, stop.cycle + int(min(RIDE_THROUGH_CYCLES, budget)))
        up = [n for n in range(back, end) if not is_stalled(turbine, n)]
        if any(later == cycle + RESUME_CYCLES for cycle, later in zip(up, up[RESUME_CYCLES:])):
            yield f"{stop} was not released, though the majority was back in cycle {back}"


def is_stalled(turbine, cycle):
    nodes = stalled(turbine, cycle, cycle)
    return "plant" in nodes or len(nodes) >= 2


def reintegration(turbine):
    """P7: a replica takes no part before it is admitted, and is back 2 s after its fault."""
    sent = [row for row in turbine.commands if row.kind == "control"]
    for replica, first, last in intervals(turbine, {"started"}, {"admitted"}):
        if cycles := within(turbine.hashes + sent, replica, first, last - 1):
            yield f"replica {replica} took part in cycle {cycles[0]}, before it was admitted"
    noted = defaultdict(list)
    for event in turbine.events:
        noted[event.replica, event.name].append(event.cycle)
    for fault in (fault for fault in turbine.faults if len(fault.replicas) == 1):
        (replica,) = fault.replicas
        window = fault.end - SLACK, fault.end + LOST_LIMIT
        if fault.kills and not any(fault.begin <= at < window[1] for at in noted[replica, "whole"]):
            yield f"replica {replica} was not reintegrated 2 s after cycle {fault.end:.0f}: {fault.name}"
        if not within(turbine.hashes, replica, *window):
            yield f"replica {replica} decided nothing for 2 s after cycle {fault.end:.0f}: {fault.name}"
