"""P6's rules for a latched stop that ends with no operator, at a site that has `[restart]`."""

from collections import namedtuple
from itertools import pairwise

Policy = namedtuple("Policy", "after_cycles per_day day_cycles")

HARMLESS_CAUSES = "no_majority", "watchdog", "bad_sensor", "turbine_fault"
ALWAYS_A_TRIP = "disagree", "has tripped", "too slow", "its outputs"  # words in a stop's reason
LONGEST_STEADY_GAP = 2
HELD_BACK = "control", "latched"  # a pair's command that a stop keeps from being obeyed


def is_harmless(stop):
    is_trip = any(words in stop.get("reason", "") for words in ALWAYS_A_TRIP)
    return stop.get("harmless") and stop["cause"] in HARMLESS_CAUSES and not is_trip


def objections(turbine, since, resumed, earlier):
    """Why the unit might not end that stop by itself. `earlier` are the cycles in which it has."""
    policy = turbine.restart
    quiet_from = resumed - policy.after_cycles
    held = {row.cycle for row in turbine.commands if (row.kind, row.reason) == HELD_BACK}
    pairs = [quiet_from - 1, *sorted(n for n in held if quiet_from <= n < resumed), resumed]
    longest_gap = max(later - cycle - 1 for cycle, later in pairwise(pairs))
    rows = [one.row for one in turbine.readings if since < one.row.get("cycle", 0) < resumed]
    quiet_rows = [row for row in rows if row["cycle"] > quiet_from]
    kills = [one.end for one in turbine.faults if one.kills and len(one.replicas) == 3]
    kills += [begin for begin, _ in turbine.plant_kills]
    for is_wrong, why in [
        (quiet_from < since, "before after_s had passed"),
        (longest_gap > LONGEST_STEADY_GAP, "while cycles were missed"),
        (not all(is_harmless(row["stop"]) for row in rows if "stop" in row), "after a trip"),
        (any(since < at < resumed for at in kills), "after the unit or the plant was killed"),
        (any("locks" in row or "awaits_locks" in row for row in quiet_rows), "while kept stopped"),
        (not all(row.get("run", True) for row in quiet_rows), "against an operator's stop"),
        (sum(resumed - at < policy.day_cycles for at in earlier) >= policy.per_day, "too often"),
    ]:
        if is_wrong:
            yield why
