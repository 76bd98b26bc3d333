"""What planned work owes one turbine, and the forgeries that these checks must notice."""

from dataclasses import replace
from itertools import pairwise, product

import promises
from evidence import Event, Stall

LAPSES = [({"started", "corrupt", "disk_failed"}, {"whole"}), ({"absent"}, {"present", "whole"})]


def seats_in(spells, first, last):
    return {seat for seat, begin, end in spells if begin < last and first < end}


def needless_misses(turbine, chores):
    """Not even one cycle may be missed, unless the machine stalled a node that was in service."""
    joining = list(promises.spells(turbine, {"started"}, {"admitted"}))
    for (name, begin, end), outage in product(chores, promises.outages(turbine)):
        if begin <= outage.first <= end:
            span = outage.first, outage.last
            out = promises.lost_seats(turbine, *span) | seats_in(joining, *span)
            if promises.stalled(turbine, *span) <= out:
                yield f"{outage}, during: {name}"


def restarts(turbine):
    return [fault for fault in turbine.faults if fault.name == "upgrade"]


def grant_of(turbine, restart):
    """The cycle of the drain that was in force at a restart, if one was."""
    orders = [event for event in turbine.events if event.name in ("drained", "undrained")]
    before = [order for order in orders if order.cycle < restart.begin + promises.SLACK]
    last = max(before, key=lambda order: order.cycle, default=None)
    return last.cycle if last and last.name == "drained" else None


def hasty_restarts(turbine):
    """Each follows a drain that was granted while both other replicas were whole."""
    lapses = [spell for kind in LAPSES for spell in promises.spells(turbine, *kind)]
    for restart in restarts(turbine):
        if (grant := grant_of(turbine, restart)) is None:
            yield f"a restart at cycle {restart.begin:.0f} had no drain"
        elif unwhole := seats_in(lapses, grant, grant) - restart.seats:
            yield f"a drain was granted at cycle {grant}, with seats {sorted(unwhole)} not whole"
    wholes = [event for event in turbine.events if event.name == "whole"]
    for one, other in pairwise(restarts(turbine)):
        if not promises.within(wholes, *one.seats, one.begin, other.begin):
            yield f"a restart at cycle {other.begin:.0f} did not wait"


def unnoticed_forgeries(turbine, chores):
    """All are made at the unit's first restart."""
    if not restarts(turbine):
        yield "a unit that was to be upgraded never restarted"
        return
    restart = restarts(turbine)[0]
    grant, known = grant_of(turbine, restart) or 0, set(hasty_restarts(turbine))
    for seat, lapse in product({0, 1, 2} - restart.seats, ["started", "absent"]):
        events = [one for one in turbine.events if (one.cycle, one.replica) != (grant, seat)]
        events += [Event(grant - 0.5, seat, lapse), Event(grant, seat, "drained")]
        if set(hasty_restarts(replace(turbine, events=events))) <= known:
            yield f"hasty_restarts does not notice that seat {seat} was {lapse}"
    cycle = round(restart.begin)
    commands = [promises.accepted(turbine, "control")[0]._replace(cycle=cycle + n) for n in (-1, 1)]
    stalls = [Stall(*restart.seats, cycle, cycle + 1)]
    if not any(needless_misses(replace(turbine, commands=commands, stalls=stalls), chores)):
        yield "needless_misses takes a stall of the stopped replica for an excuse"
