"""P8 of docs/promises.md, from what the clients sent and got alone. Times are in seconds."""

import json
import math
from collections import namedtuple
from itertools import pairwise

from harness.client import NOT_SENT, results_of

FEATHERED_MDEG = 90_000
CACHE_S = 0.05  # how old the status of the entire array may be

# From a lock's acknowledgement until its holder's unlock was sent.
Hold = namedtuple("Hold", "turbine holder begin end confirmed")


def attempts_at(record, *paths):
    for request in (one for one in record["requests"] if one["path"] in paths):
        yield from ((request, it) for it in request["attempts"] if it["status"] != NOT_SENT)


def is_refused(attempt, turbine):
    return any(it["turbine"] == turbine and it["outcome"] == "refused" for it in results_of(attempt))


def holds(record):
    unlocks = list(attempts_at(record, "/unlock"))
    for lock, attempt in attempts_at(record, "/lock"):
        for result in (it for it in results_of(attempt) if it["outcome"] == "saved"):
            turbine, holder = result["turbine"], lock["body"]["holder"]
            ends = [
                other["sent"]
                for unlock, other in unlocks
                if unlock["body"]["holder"] == holder and turbine in unlock["body"]["turbines"]
                if other["got"] >= attempt["sent"] and not is_refused(other, turbine)
            ]
            end = min(ends, default=math.inf)
            yield Hold(turbine, holder, attempt["got"], end, result["confirmed"])


def starts(record):
    """(way, turbine, attempt, outcome) for every order to run or restart."""
    for request, attempt in attempts_at(record, "/setpoints", "/restart", "modbus"):
        if request["path"] == "/restart" or request["change"].get("run"):
            for result in results_of(attempt):
                yield request["path"], result["turbine"], attempt, result["outcome"]


def starts_under_locks(record):
    held = list(holds(record))
    for way, turbine, attempt, outcome in starts(record):
        for hold in (hold for hold in held if hold.turbine == turbine):
            if hold.begin < attempt["sent"] and attempt["got"] < hold.end:
                yield way, hold, outcome


def no_start_is_saved(record):
    for way, hold, outcome in starts_under_locks(record):
        if outcome == "saved":
            yield f"a start through {way} was saved during {hold}"


def rows_under_locks(record):
    """For each hold, the measured rows of its turbine that can only be from within it."""
    statuses = [
        (one, json.loads(one["text"])["turbines"])
        for one in record["readings"]
        if one["path"] == "/status" and one["status"] == 200
    ]
    for hold in holds(record):
        rows = [(one, rows[hold.turbine]) for one, rows in statuses if one["got"] < hold.end]
        yield hold, [
            row | {"asked": one["sent"], "got": one["got"]}
            for one, row in rows
            if "pitch_mdeg" in row and hold.begin < one["sent"] - row["age_ms"] / 1e3 - 4 * CACHE_S
        ]


def the_lock_is_shown(record):
    for hold, rows in rows_under_locks(record):
        for row in rows:
            if hold.holder not in (lock["holder"] for lock in row.get("locks", [])):
                yield f"the status shows {row.get('locks')} during {hold}"


def the_turbine_is_not_driven(record):
    """Its blades turn towards feather until they are there. Two gateways may have samples of
    different ages, so rows are compared only if they are further apart than that."""
    for hold, rows in rows_under_locks(record):
        spaced = []
        for row in sorted(rows, key=lambda row: row["asked"]):
            sampled_after = row["asked"] - row["age_ms"] / 1e3 - 4 * CACHE_S
            if not spaced or spaced[-1]["got"] < sampled_after:
                spaced.append(row)
        for before, after in pairwise(row["pitch_mdeg"] for row in spaced):
            if after <= before and after != FEATHERED_MDEG:
                yield f"its pitch went from {before} to {after} mdeg during {hold}"


def every_way_was_tried(record):
    """Or else the other checks have shown nothing."""
    refused = {way for way, _, outcome in starts_under_locks(record) if outcome == "refused"}
    for way in {"/setpoints", "/restart", "modbus"} - refused:
        yield f"no start through {way} met a lock"
    if not any(outcome == "saved" for *_, outcome in starts(record)):
        yield "no start was ever saved"


def figures(record):
    held = list(holds(record))
    return {
        "locks acknowledged": len(held),
        "locks that the turbine had confirmed by then": sum(hold.confirmed for hold in held),
        "starts that met a lock": sum(1 for _ in starts_under_locks(record)),
        "starts saved": sum(outcome == "saved" for *_, outcome in starts(record)),
        "status rows under a lock": sum(len(rows) for _, rows in rows_under_locks(record)),
    }


# Forgeries, in the form of those in forgeries.py.


def replacing(key, old, new):
    def forge(record):
        def altered(answer):
            return answer | {"text": answer["text"].replace(old, new)}

        if key == "readings":
            return {key: list(map(altered, record[key]))}
        return {
            key: [
                one if "lock" in one["path"] else one | {"attempts": [*map(altered, one["attempts"])]}
                for one in record[key]
            ]
        }

    return forge


FORGERIES = [
    (no_start_is_saved, replacing("requests", '"refused"', '"saved"')),
    (the_lock_is_shown, replacing("readings", '"locks"', '"nothing"')),
    (the_turbine_is_not_driven, replacing("readings", '"pitch_mdeg":', '"pitch_mdeg":9,"was":')),
    (every_way_was_tried, replacing("requests", '"refused"', '"unknown"')),
]
