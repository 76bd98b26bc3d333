"""Runs every check, then shows on doctored copies of the same evidence that each can fail."""

import copy
import pickle
from collections import Counter
from functools import partial

import edits
import ledger
import promises
from evidence import Answer, Claim, Event, Fault, Request, Stall


def twice(turbine, row):
    turbine.commands.insert(turbine.commands.index(row), row)


def alter(turbine, row, **fields):
    turbine.commands[turbine.commands.index(row)] = row._replace(**fields)


def drop(turbine, row, cycles):
    gap = range(row.cycle, row.cycle + cycles)
    turbine.commands = [one for one in turbine.commands if one.cycle not in gap]
    turbine.faults, turbine.plant_faults, turbine.stalls = [], [], []
    turbine.plant_sleeps, turbine.plant_kills = [], []


def only_gap(turbine, row, cycles):
    """The real gaps go too, or they would be noticed in its place, having lost their faults."""
    turbine.commands = [one for one in turbine.commands if abs(one.cycle - row.cycle) < 25]
    drop(turbine, row, cycles)


def excuse_in_part(turbine, row, cycles, nodes, stalled_cycles):
    only_gap(turbine, row, cycles)
    turbine.stalls = [Stall(node, row.cycle, row.cycle + stalled_cycles - 0.5) for node in nodes]


def gap_outlasts_stall(turbine, row):
    excuse_in_part(turbine, row, 5, [0, 1], 1)


def gap_outlasts_faults(turbine, row):
    only_gap(turbine, row, 4)
    turbine.faults = [Fault("doctored", {0, 1}, False, *[row.cycle] * 5)]


def stall_of_a_punctual_plant(turbine, row):
    excuse_in_part(turbine, row, 3, ["plant"], 3)
    turbine.late = []


def stop_outlasts_stall(turbine, row):
    excuse_in_part(turbine, row, 3, [0, 1], 1)
    stop = row._replace(cycle=row.cycle + 2, arrival=row.cycle + 2, kind="safe_stop")
    turbine.commands = sorted([*turbine.commands, stop], key=lambda one: one.arrival)


def note(turbine, row, event):
    turbine.events.append(Event(row.cycle - 3, row.replica, event))


def other_hash(turbine, _):
    turbine.hashes.append(turbine.hashes[0]._replace(hash="0"))


def lone_commander(turbine, row):
    times = [row.cycle + offset for offset in (-9, -9, 9, 9, 9)]
    turbine.faults.append(Fault("doctored", {0, 1}, False, *times))


def nobody_restarted(turbine, _):
    turbine.requests = [request for request in turbine.requests if request.name != "restart"]


def late_plant_runs_on(turbine, row):
    only_gap(turbine, row, promises.LATE_WATCHDOG_CYCLES + 1)
    turbine.plant_faults = turbine.late = [(row.cycle, row.cycle + 50)]


def punctual_plant_runs_on(turbine, row):
    only_gap(turbine, row, 6)
    turbine.plant_faults = turbine.plant_sleeps = [(row.cycle, row.cycle + 50)]
    turbine.late = []


def undecide(turbine, row, cycles):
    gap = range(row.cycle - cycles + 1, row.cycle + 1)
    turbine.hashes = [one for one in turbine.hashes if one.cycle not in gap]


def alone_while_a_host_is_lost(turbine, row):
    undecide(turbine, row, 1)
    times = row.cycle - 50, None, None, row.cycle + 50, row.cycle + 50
    turbine.faults = [Fault("lose a host", {0}, True, *times)]


def deputy(turbine, row, horizon=3, undecided=1, **fields):
    alter(turbine, row, reason="deputy", **fields)
    undecide(turbine, row, undecided)
    turbine.horizons = [horizon] * len(turbine.lives)


def deputy_delays_the_stop(turbine, row):
    deputy(turbine, row, undecided=3)
    only_gap(turbine, row._replace(cycle=row.cycle + 1), 3)


def deputy_after_a_stop(turbine, row):
    before = next(one for one in turbine.commands if one.accepted and one.cycle == row.cycle - 1)
    alter(turbine, before, kind="watchdog")
    deputy(turbine, row)


def only_stop(turbine, row, cycles, held=2, times=1):
    """Nothing is left but stops of this length. Each ends after `held` commands were held back."""
    turbine.commands, turbine.requests, turbine.readings = [], [], []
    turbine.faults, turbine.plant_faults, turbine.stalls, turbine.late = [], [], [], []
    for since in range(row.cycle, row.cycle + times * (cycles + 5), cycles + 5):
        end, latched = since + cycles, row._replace(accepted=False, reason="latched")
        turbine.commands.append(row._replace(cycle=since - 1))
        turbine.commands.append(row._replace(cycle=since, kind="watchdog"))
        turbine.commands += [latched._replace(cycle=n) for n in range(end - held, end)]
        turbine.commands.append(row._replace(cycle=end))


def stop_after(kills, cycles):
    def forge(turbine, row):
        only_stop(turbine, row, cycles)
        turbine.faults = [Fault("doctored", {0, 1, 2}, kills, *[row.cycle] * 5)]

    return forge


def latched_yet_released(turbine, row):
    reading = turbine.readings[0]._replace(row={"stop": {"since": row.cycle}})
    only_stop(turbine, row, 10)
    turbine.readings = [reading]


def trip_released(turbine, row):
    only_stop(turbine, row, 10)
    del turbine.commands[1]


def run_unaware_of_a_stop(turbine, row):
    turbine.requests = [
        Request("doctored", {"run": run}, row.cycle, 0, [Answer("saved", 1 + run, 0, 0)], knew=1)
        for run in (False, True)
    ]


def forget_at_power_cut(turbine, _):
    turbine.hashes.append(turbine.hashes[-1]._replace(revision=0))


def saved_and_refused(turbine, _):
    ledger.saved_requests(turbine)[0].request.answers.append(Answer("refused", None, None, 0))


def refused_yet_applied(turbine, _):
    ledger.saved_requests(turbine)[0].request.answers[:] = [Answer("refused", None, None, 0)]
    undecided = ledger.open_requests(turbine)
    turbine.requests = [request for request in turbine.requests if request not in undecided]


def shown(turbine, row, **fields):
    later = (one for one in turbine.readings if one.sent > row.cycle and "run" in one.row)
    next(later).row.update(fields)


def newer_for_a_moment(turbine, _):
    for reading in turbine.readings[::2]:
        reading.row["formation"] = 10**12


def all_saw_the_first(turbine, _):
    turbine.requests = [request._replace(seen=0) for request in turbine.requests]


def false_claim(turbine, row):
    turbine.claims = [Claim("doctored", row.revision, {"integral_gain_per_s": 1}, 0, 0)]


# Each promise's checks, and for each check the forgeries that it must notice.
CHECKS = [
    ("P1", promises.one_command, twice),
    ("P1", promises.one_command, lambda turbine, row: alter(turbine, row, epoch=row.epoch - 1)),
    ("P1", promises.one_command, lambda turbine, row: alter(turbine, row, arrival=row.cycle + 1)),
    ("P2", promises.agreement, other_hash),
    ("P1", promises.two_behind_each, lambda turbine, row: undecide(turbine, row, 1)),
    ("P1", promises.two_behind_each, alone_while_a_host_is_lost),
    ("deputies", promises.deputies, partial(deputy, horizon=0)),
    ("deputies", promises.deputies, partial(deputy, undecided=4)),
    ("deputies", promises.deputies, partial(deputy, revision=-1)),
    ("deputies", promises.deputies, deputy_after_a_stop),
    ("P3", ledger.stops_are_not_undone, run_unaware_of_a_stop),
    ("P3", ledger.answers_agree, saved_and_refused),
    ("P3", ledger.saved_is_in_force, forget_at_power_cut),
    ("P3", ledger.nothing_else_is_applied, refused_yet_applied),
    ("P3", ledger.values_follow_requests, lambda turbine, row: shown(turbine, row, run=None)),
    ("P4", promises.service, lambda turbine, row: only_gap(turbine, row, 3)),
    ("P4", promises.service, gap_outlasts_stall),
    ("P4", promises.service, gap_outlasts_faults),
    ("P4", promises.service, stall_of_a_punctual_plant),
    ("P4", promises.service, stop_outlasts_stall),
    ("P5", promises.silence, lambda turbine, row: note(turbine, row, "unsure")),
    ("P6", promises.safe_stop, lambda turbine, row: only_gap(turbine, row, 6)),
    ("P6", promises.safe_stop, lone_commander),
    ("P6", promises.safe_stop, late_plant_runs_on),
    ("P6", promises.safe_stop, punctual_plant_runs_on),
    ("P6", promises.safe_stop, deputy_delays_the_stop),
    ("P6", promises.releases, nobody_restarted),
    ("P6", promises.releases, partial(only_stop, cycles=51)),
    ("P6", promises.releases, partial(only_stop, cycles=10, held=1)),
    ("P6", promises.releases, partial(only_stop, cycles=45, times=20)),
    ("P6", promises.releases, stop_after(kills=True, cycles=10)),
    ("P6", promises.releases, latched_yet_released),
    ("P6", promises.releases, trip_released),
    ("P6", promises.ride_through, stop_after(kills=False, cycles=13)),
    ("P7", promises.rejoining, lambda turbine, row: note(turbine, row, "started")),
    ("status", ledger.status_is_true, lambda turbine, row: drop(turbine, row, 50)),
    ("status", ledger.status_is_true, lambda turbine, row: shown(turbine, row, revision=10**6)),
    ("status", ledger.status_never_goes_back, newer_for_a_moment),
    ("conflict", edits.no_silent_overwrite, all_saw_the_first),
    ("values", edits.claims_are_true, false_claim),
    ("status", edits.old_data_is_marked, lambda *place: shown(*place, power_w=1, age_ms=401)),
]


def breaches(turbines):
    for promise, check in dict.fromkeys(entry[:2] for entry in CHECKS):
        for turbine in turbines:
            for breach in dict.fromkeys(check(turbine)):
                yield f"{promise} {check.__name__}", f"turbine {turbine.number}: {breach}"


def unnoticed_forgeries(turbine):
    """Each is made in a stretch where the turbine was watched, and commanded without a break."""
    rows = promises.accepted(turbine, "control")
    rows = [row for row in rows if row.cycle > turbine.readings[0].got and row.reason != "deputy"]
    calm = next(rows[n + 50] for n in range(len(rows)) if rows[n + 80].cycle == rows[n].cycle + 80)
    answers = pickle.dumps((turbine.requests, turbine.readings))
    known = {check: set(check(turbine)) for _, check, _ in CHECKS}
    for place, (promise, check, forge) in enumerate(CHECKS):
        forged = copy.copy(turbine)
        for name in ("commands", "hashes", "events", "faults"):
            setattr(forged, name, list(getattr(turbine, name)))
        forged.requests, forged.readings = pickle.loads(answers)
        forge(forged, calm)
        if all(breach in known[check] for breach in check(forged)):
            yield "audit", f"{promise} {check.__name__} does not notice forgery {place}"


def figures(turbines):
    counts = Counter()
    for turbine in turbines:
        counts.update(dict(zip(["unserved cycles", "cycles"], promises.unserved(turbine))))
        for stop in promises.stops(turbine):
            counts["released stops" if stop.is_short else "latched stops"] += 1
        counts["deputy commands"] += sum(row.reason == "deputy" for row in turbine.commands)
        counts["commands"] += len(turbine.commands)
        counts["hashes"] += len(turbine.hashes)
        counts["status readings"] += len(turbine.readings)
        counts["replica faults"] += sum(len(fault.seats) for fault in turbine.faults)
        for request in turbine.requests:
            counts.update(f"answers: {answer.outcome}" for answer in request.answers)
        for outage in promises.outages(turbine):
            kind = "stops" if outage.stop else "long gaps"
            match promises.blame(turbine, outage):
                case None:
                    counts["gaps of one or two cycles"] += 1
                case "faults":
                    counts[f"{kind} with two replicas or the plant lost"] += 1
                case "machine":
                    counts[f"{kind} that only a stall of the machine explains"] += 1
    return counts
