"""Checks of setpoints and status, for one turbine: what clients were told, against what was in
force. They cover P3 of docs/promises.md, and the promises of docs/api.md and docs/watching.md."""

import bisect
import math
from collections import namedtuple
from itertools import pairwise

from judge.control import SLACK, accepted
from judge.history import may_have_cold_started

DEFAULTS = {"power_limit_w": 500_000, "speed_limit_urad_s": 1_204_000, "run": True}
PARAMETERS = {"integral_gain_per_s": 250}
LEAD_CYCLES = 3  # a revision is shown from its decision, this long before it is in force
CACHE_CYCLES = 5  # the status of the entire array may be 50 ms old
STALE_CYCLES = 40
GATEWAY_PATIENCE_CYCLES = 500  # for which a unit awaits a gateway's word on a proof from a disk
GRACE_CYCLES = 4  # a turbine is still shown as commanded after missing this many
START_DELAY_LIMIT = 15  # cycles from a request's expiry to its latest start
REPORT_CYCLES = 10

Saved = namedtuple("Saved", "revision start got request")


def saved_requests(turbine):
    """In the order of their revisions, each with the first answer that said so."""
    saved = []
    for request in turbine.requests:
        if answers := [answer for answer in request.answers if answer.outcome == "saved"]:
            first = min(answers, key=lambda answer: answer.got)
            saved.append(Saved(first.revision, first.start, first.got, request))
    return sorted(saved, key=lambda one: one.revision)


def open_requests(turbine):
    """The requests that may or may not have been applied."""
    return [one for one in turbine.requests if {it.outcome for it in one.answers} == {"unknown"}]


def revisions_in_force(turbine):
    rows = turbine.hashes + accepted(turbine, "control")
    return sorted({(row.cycle, row.revision) for row in rows})


def may_have_been_dropped(turbine, name, value, seen):
    """Whether the value that was `seen` can be from a revision that a cold start dropped."""
    undecided = {request.change.get(name) for request in open_requests(turbine)}
    span = seen.sent - STALE_CYCLES, seen.got + STALE_CYCLES
    return value in undecided and may_have_cold_started(turbine, *span)


def answers_agree(turbine):
    """P3: the answers to one request agree, and revisions follow the order of requests."""
    for request in turbine.requests:
        if len({answer[:3] for answer in request.answers if answer.outcome != "unknown"}) > 1:
            yield f"request {request.name} got answers that contradict: {request.answers}"
    for before, after in pairwise(saved_requests(turbine)):
        if before.revision == after.revision or before.start > after.start:
            yield f"revisions clash: {before[:2]} and {after[:2]}"
        if after.got + SLACK < before.request.sent:
            yield f"revision {after.revision} was answered before {before.revision} was asked for"


def saved_is_in_force(turbine):
    """P3: each saved revision is in force from exactly its start cycle, and ever after."""
    saved = saved_requests(turbine)
    starts = [one.start for one in saved]
    for cycle, revision in revisions_in_force(turbine):
        due = bisect.bisect(starts, cycle)
        if due and revision < saved[due - 1].revision:
            yield f"cycle {cycle} has revision {revision}, but {saved[due - 1][:2]} was saved"
        if due < len(saved) and revision >= saved[due].revision:
            if not may_have_cold_started(turbine, cycle, starts[due]):
                yield f"cycle {cycle} has revision {revision} early: {saved[due][:2]} was saved"


def stops_are_not_undone(turbine):
    """No order to run undoes a stop that was sent after its `known_stops` were read."""
    saved = saved_requests(turbine)
    stops = [one for one in saved if one.request.change.get("run") is False]
    for run in (one for one in saved if one.request.change.get("run") and one.request.knew):
        for stop in stops:
            if stop.revision < run.revision and run.request.knew + SLACK < stop.request.sent:
                yield f"revision {run.revision} undid the stop {stop.revision}, unaware of it"


def candidates_by_revision(turbine):
    """For each revision in force that no client was told of, the requests that can have made it."""
    history = revisions_in_force(turbine)
    acknowledged = {one.revision for one in saved_requests(turbine)}
    undecided = open_requests(turbine)
    last_cycles = {revision: cycle for cycle, revision in history}
    candidates, without = {}, 0
    for revision in range(1, history[-1][1] + 1):
        without = max(without, last_cycles.get(revision - 1, 0))
        if revision in acknowledged:
            continue
        since, _ = history[bisect.bisect(history, (without + 1,))]
        candidates[revision] = [
            request
            for request in undecided
            if request.sent - SLACK <= since and without <= request.expiry + START_DELAY_LIMIT
        ]
    return candidates


def nothing_else_is_applied(turbine):
    """P3: a refused request that took effect, or a retry that took effect twice, leaves a revision
    that no request explains."""
    matched = set()
    for revision, requests in sorted(candidates_by_revision(turbine).items()):
        if unmatched := [request for request in requests if id(request) not in matched]:
            matched.add(id(min(unmatched, key=lambda request: request.expiry)))
        else:
            yield f"revision {revision} comes from no request that was saved or left unknown"


def possible_values(turbine):
    """For each revision, the values that each setpoint can have: one, unless an answer was lost."""
    saved = {one.revision: one.request for one in saved_requests(turbine)}
    candidates, history = candidates_by_revision(turbine), revisions_in_force(turbine)
    at_birth = DEFAULTS | PARAMETERS | {"run": not turbine.was_added}
    values = [{name: {value} for name, value in at_birth.items()}]
    for revision in range(1, max([0, *saved, *candidates]) + 1):
        makers = [saved[revision]] if revision in saved else candidates.get(revision, [])
        after = {name: set() for name in values[0]}
        changes = [maker.change for maker in makers] or [{}]
        if revision not in saved:  # the lost answer may have been that only the stop was taken
            since = min((cycle for cycle, each in history if each >= revision), default=math.inf)
            changes += [{"run": False} for maker in makers if maker.splits_from - SLACK <= since < math.inf]
        for change in changes:
            for name in after:
                after[name] |= {change[name]} if name in change else values[-1][name]
        values.append(after)
    return values


def values_follow_requests(turbine):
    """P3: the values shown equal the saved changes, applied in the order of their revisions."""
    values = possible_values(turbine)
    for one in saved_requests(turbine):
        for name, (limit, reason) in one.request.left_out.items():
            if reason == "locked" and limit <= min(values[one.revision - 1][name]):
                yield f"revision {one.revision} left out {name} {limit} in a hold, though it is no higher"
    for reading in turbine.readings:
        for row in (reading.row, *reading.row.get("replicas", [])):
            if "revision" not in row or "run" not in row:
                continue
            allowed = values[min(row["revision"], len(values) - 1)]
            for name in (name for name in DEFAULTS if row[name] not in allowed[name]):
                if not may_have_been_dropped(turbine, name, row[name], reading):
                    yield f"revision {row['revision']} has {name} {row[name]}, not {allowed[name]}"


def limits_match_answers(turbine):
    """P3 by cycle number alone: no refused limit is shown, and a saved revision has its own limit.
    The number of a lost revision is used again, so the numbers alone would prove too little."""
    saved = {one.revision: one for one in saved_requests(turbine)}
    refused, others = set(), set()
    for request in turbine.requests:
        is_refused = any(answer.outcome == "refused" for answer in request.answers)
        (refused if is_refused else others).add(request.change.get("power_limit_w"))
        refused.add(request.left_out.get("power_limit_w", [None])[0])
    refused -= others | {None}
    for row in (one.row for one in turbine.readings if one.row["condition"] == "commanded"):
        if (limit_w := row.get("power_limit_w")) in refused:
            yield f"the refused limit {limit_w} is in force in cycle {row['cycle']}"
        if (one := saved.get(row.get("revision"))) and row["cycle"] >= one.start - LEAD_CYCLES:
            if one.request.change.get("power_limit_w", limit_w) != limit_w:
                yield f"revision {one.revision} has the limit {limit_w}, not {one.request.change}"


def last_status_has_the_last_change(turbine):
    """P3: the last reading must have been made after the load had ended."""
    for last in saved_requests(turbine)[-1:]:
        row = turbine.readings[-1].row
        revision, limit_w = row.get("revision", 0), row.get("power_limit_w")
        differs = last.request.change.get("power_limit_w", limit_w) != limit_w
        if revision < last.revision or (revision == last.revision and differs):
            yield f"ends with revision {revision} and {limit_w} W, but {last[:2]} was saved"


def decides_at_the_end(turbine, end):
    """P3: a unit that finds its setpoints lost decides nothing more, and so never decides a wrong
    revision. So one with saved setpoints must still decide in cycle `end`, or later. A majority's
    commands stand in for the decisions only if no replica's records were collected."""
    commands = [row for row in accepted(turbine, "control") if row.reason != "deputy"]
    if saved_requests(turbine) and not any(row.cycle >= end for row in turbine.hashes or commands):
        yield "no setpoints are in force at the end"


def no_silent_overwrite(turbine):
    """A change with `if_revision` never overwrites a value that its sender had not seen."""
    saved = saved_requests(turbine)
    for other, one in pairwise(one for one in saved if "power_limit_w" in one.request.change):
        if (seen := one.request.seen) is not None and seen < other.revision:
            yield f"revision {one.revision} saw {seen}, yet overwrote {other.revision}"


def reported_values_are_true(turbine):
    """The parameters shown, and the `previous` and `current` of answers, fit their revisions."""
    values = possible_values(turbine)
    for report in turbine.reported:
        allowed = values[min(report.revision, len(values) - 1)]
        for name in (name for name in allowed if name in report.values):
            value = report.values[name]
            if not (value in allowed[name] or may_have_been_dropped(turbine, name, value, report)):
                yield f"{report.source} has {name} {value} at {report.revision}, not {allowed[name]}"


def readings_on_record(turbine):
    """Each reading, with the cycles that it can describe. Readings at either end of a boot are left
    out, because a power cut loses the last records."""
    for reading in turbine.readings:
        age = reading.row.get("age_ms", 0) / 10
        first, last = int(reading.sent - age - CACHE_CYCLES - SLACK), int(reading.got - age + SLACK)
        if any(begin + SLACK < first and last < end - SLACK for begin, end in turbine.boots):
            yield reading, range(first - 1, last + 1)


def first_commands_after_kills(turbine):
    """The cycles in which a turbine checks its proof, or its unit has waited in vain for a gateway's word
    on it, and so it may latch as unproven."""
    unsaved = sorted(row.cycle for row in turbine.commands if row.reason == "unsaved_run")
    starts = [begin for begin, _ in turbine.plant_kills + turbine.boots[1:]]
    allowed = set()
    for begin in starts:
        if cycles := [n for n in unsaved if n >= begin - SLACK]:
            checked, given_up = cycles[0] + SLACK, cycles[0] + GATEWAY_PATIENCE_CYCLES - SLACK
            # The wait begins anew with each run.
            end = min((later for later in starts if later > checked), default=cycles[-1]) + SLACK
            allowed.update(n for n in cycles if n <= checked or given_up <= n <= end)
    return allowed


def status_is_true(turbine):
    """Each reading fits the records of some cycle that its stated age allows."""
    commanded = {row.cycle for row in accepted(turbine, "control")}
    stops = {row.cycle for row in accepted(turbine, "safe_stop", "watchdog")}
    unproven = first_commands_after_kills(turbine)
    hashes = {row.cycle: row.hash for row in turbine.hashes}
    revisions = dict(revisions_in_force(turbine))
    for (sent, got, row, *_), cycles in readings_on_record(turbine):
        when = f"near cycle {got:.0f}"
        lately = range(cycles.start - GRACE_CYCLES, cycles.stop)
        if row["condition"] == "commanded" and commanded.isdisjoint(lately):
            yield f"shown as commanded {when}, {row['age_ms']} ms ago, but it was not"
        if row["condition"] == "stopped" and commanded.issuperset(cycles):
            yield f"shown as stopped {when}, but it was commanded"
        if row.get("state") == "riding_through" and (commanded.issuperset(cycles) or "stop" in row):
            yield f"shown as riding through {when}, but it was commanded or latched"
        made = unproven if row.get("stop", {}).get("cause") == "unproven" else stops
        if "stop" in row and row["stop"]["since"] not in made:
            yield f"shows a stop that the actuator never made: {row['stop']}"
        until_in_force = range(cycles.start, int(got) + SLACK + LEAD_CYCLES + 1)
        held = [revisions.get(cycle) for cycle in until_in_force]
        if "revision" in row and None not in held and row["revision"] not in held:
            yield f"shows revision {row['revision']} {when}, but had {set(held)}"
        for replica in (one for one in row.get("replicas", []) if one.get("whole")):
            if hashes.get(replica.get("decided_cycle"), replica.get("hash")) != replica.get("hash"):
                yield f"shows a hash that nobody had in cycle {replica['decided_cycle']}"
        for fault in (fault for fault in turbine.faults if fault.held):
            gone = fault.held + STALE_CYCLES + CACHE_CYCLES + SLACK < sent and got < fault.released
            if gone and row["whole_replicas"] > 3 - len(fault.replicas):
                yield f"shows {row['whole_replicas']} reintegrated replicas {when}, during: {fault.name}"


def status_never_goes_back(turbine):
    """One gateway process never shows an older version than it has already shown. This goes by
    seconds, since cycles are too coarse to put two calls in order."""
    for incarnation in {reading.incarnation for reading in turbine.readings} - {None}:
        own = [
            one
            for one in turbine.readings
            if one.incarnation == incarnation and "revision" in one.row
        ]
        answered = sorted(own, key=lambda reading: reading.got_s)
        shown, place = (0, 0), 0
        for reading in sorted(own, key=lambda reading: reading.sent_s):
            while place < len(answered) and answered[place].got_s < reading.sent_s:
                shown, place = max(shown, version_of(answered[place])), place + 1
            if version_of(reading) < shown:
                yield f"shows {version_of(reading)} near cycle {reading.got:.0f}, after {shown}"


def version_of(reading):
    return reading.row["formation"], reading.row["revision"]


def old_data_is_marked(turbine):
    """Measurements are shown only while they are fresh, and Modbus gives their true age."""
    for sent, got, row, *_ in turbine.readings:
        when = f"near cycle {got:.0f}"
        if "power_w" in row and (row["age_ms"] > STALE_CYCLES * 10 or not row.get("good", True)):
            yield f"shows measurements that are {row['age_ms']} ms old {when}: {row}"
        if "sampled" in row and row["sampled"] < sent - row["age_ms"] / 10 - REPORT_CYCLES - SLACK:
            yield f"Modbus gives cycle {row['sampled']} an age of {row['age_ms']} ms {when}"
