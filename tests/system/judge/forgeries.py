"""Shows that every check can fail. Each is paired with forgeries: small changes to a sound record,
each of which breaks a promise and must be noticed.

The audits forge the record that they have just made. ../judge_test.py forges a hand-made one, and
needs no real time. The tables here are also the lists of checks that the audits apply.
"""

import copy
import json
import pickle
from dataclasses import replace
from functools import partial
from itertools import groupby, product

from judge import control, gateways, maintenance, probes, setpoints
from judge.history import Answer, Event, Fault, ReportedValues, Request, Stall, may_have_cold_started
from judge.spans import Spans

# Forgeries of a turbine's history. `row` is a command in a stretch without gaps.


def twice(turbine, row):
    turbine.commands.insert(turbine.commands.index(row), row)


def alter(turbine, row, **fields):
    turbine.commands[turbine.commands.index(row)] = row._replace(**fields)


def drop(turbine, row, cycles):
    gap = range(row.cycle, row.cycle + cycles)
    turbine.commands = [one for one in turbine.commands if one.cycle not in gap]
    turbine.unconfirmed = [one for one in turbine.unconfirmed if one.cycle not in gap]
    turbine.faults, turbine.plant_faults, turbine.stalls = [], [], Spans()
    turbine.plant_sleeps, turbine.plant_kills = [], []


def only_gap(turbine, row, cycles):
    """The real gaps are removed too. Without their faults, they would be noticed in its place."""
    turbine.commands = [one for one in turbine.commands if abs(one.cycle - row.cycle) < 25]
    drop(turbine, row, cycles)


def excuse_in_part(turbine, row, cycles, nodes, stalled_cycles):
    only_gap(turbine, row, cycles)
    turbine.stalls = Spans(Stall(row.cycle, row.cycle + stalled_cycles - 0.5, it) for it in nodes)


def gap_outlasts_stall(turbine, row):
    excuse_in_part(turbine, row, 5, [0, 1], 1)


def gap_outlasts_faults(turbine, row):
    only_gap(turbine, row, 4)
    turbine.faults = [Fault("forged", {0, 1}, False, *[row.cycle] * 5)]


def stall_of_a_timely_plant(turbine, row):
    excuse_in_part(turbine, row, 3, ["plant"], 3)
    turbine.late = Spans()


def stop_outlasts_stall(turbine, row):
    excuse_in_part(turbine, row, 3, [0, 1], 1)
    stop = row._replace(cycle=row.cycle + 2, arrival=row.cycle + 2, kind="safe_stop")
    turbine.commands = sorted([*turbine.commands, stop], key=lambda one: one.arrival)


def note(turbine, row, event):
    turbine.events.append(Event(row.cycle - 3, row.replica, event))


def other_hash(turbine, _):
    turbine.hashes.append(turbine.hashes[0]._replace(hash="0"))


def one_replica_commands(turbine, row):
    times = [row.cycle + offset for offset in (-9, -9, 9, 9, 9)]
    turbine.faults.append(Fault("forged", {0, 1}, False, *times))


def nobody_restarted(turbine, _):
    turbine.requests = [request for request in turbine.requests if request.name != "restart"]


def late_plant_runs_on(turbine, row):
    only_gap(turbine, row, control.LATE_WATCHDOG_CYCLES + 1)
    turbine.plant_faults = [(row.cycle, row.cycle + 50)]
    turbine.late = Spans(turbine.plant_faults)


def timely_plant_runs_on(turbine, row):
    only_gap(turbine, row, 6)
    turbine.plant_faults = turbine.plant_sleeps = [(row.cycle, row.cycle + 50)]
    turbine.late = Spans()


def undecide(turbine, row, cycles):
    gap = range(row.cycle - cycles + 1, row.cycle + 1)
    turbine.hashes = [one for one in turbine.hashes if one.cycle not in gap]
    turbine.unconfirmed = [one for one in turbine.unconfirmed if one.cycle not in gap]


def votes_differ(turbine, row):
    undecide(turbine, row, 1)
    turbine.unconfirmed += [turbine.hashes[0]._replace(cycle=row.cycle, replica=n, hash=str(n)) for n in range(3)]


def only_a_bystander_computed_it(turbine, row):
    """The third replica has the state, as it would after catching up. The seconder has not."""
    undecide(turbine, row, 1)
    others = {0, 1, 2} - {turbine.seconders[row.cycle]}
    turbine.unconfirmed += [turbine.hashes[0]._replace(cycle=row.cycle, replica=n) for n in others]


def nobody_seconded(turbine, row):
    turbine.seconders = {n: it for n, it in turbine.seconders.items() if n != row.cycle}


def alone_while_a_host_is_lost(turbine, row, episode="lose a host"):
    undecide(turbine, row, 1)
    times = row.cycle - 50, None, None, row.cycle + 50, row.cycle + 50
    turbine.faults = [Fault(episode, {0}, True, *times, dead=row.cycle - control.SLACK)]


def deputy(turbine, row, horizon=3, undecided=1, **fields):
    alter(turbine, row, reason="deputy", **fields)
    undecide(turbine, row, undecided)
    turbine.horizons = [horizon] * len(turbine.boots)


def deputy_delays_the_stop(turbine, row):
    deputy(turbine, row, undecided=3)
    only_gap(turbine, row._replace(cycle=row.cycle + 1), 3)


def deputy_after_a_stop(turbine, row):
    before = next(one for one in turbine.commands if one.accepted and one.cycle == row.cycle - 1)
    alter(turbine, before, kind="watchdog")
    deputy(turbine, row)


def only_stop(turbine, row, cycles, held=2, times=1):
    """Leaves nothing but stops of this length. Each ends after `held` commands were held back."""
    turbine.commands, turbine.requests, turbine.readings = [], [], []
    turbine.faults, turbine.plant_faults, turbine.stalls, turbine.late = [], [], Spans(), Spans()
    for since in range(row.cycle, row.cycle + times * (cycles + 5), cycles + 5):
        end, latched = since + cycles, row._replace(accepted=False, reason="latched")
        turbine.commands.append(row._replace(cycle=since - 1))
        turbine.commands.append(row._replace(cycle=since, kind="watchdog"))
        turbine.commands += [latched._replace(cycle=n) for n in range(end - held, end)]
        turbine.commands.append(row._replace(cycle=end))


def stop_after(kills, cycles):
    def forge(turbine, row):
        only_stop(turbine, row, cycles)
        turbine.faults = [Fault("forged", {0, 1, 2}, kills, *[row.cycle] * 5)]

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
        Request("forged", {"run": run}, row.cycle, 0, [Answer("saved", 1 + run, 0, 0)], knew=1)
        for run in (False, True)
    ]


def forget_at_power_cut(turbine, _):
    turbine.hashes.append(turbine.hashes[-1]._replace(revision=0))


def saved_and_refused(turbine, _):
    setpoints.saved_requests(turbine)[0].request.answers.append(Answer("refused", None, None, 0))


def refused_yet_applied(turbine, _):
    setpoints.saved_requests(turbine)[0].request.answers[:] = [Answer("refused", None, None, 0)]
    undecided = setpoints.open_requests(turbine)
    turbine.requests = [request for request in turbine.requests if request not in undecided]


def shown(turbine, row, **fields):
    later = (one for one in turbine.readings if one.sent > row.cycle and "run" in one.row)
    next(later).row.update(fields)


def newer_for_a_moment(turbine, _):
    for reading in turbine.readings[::2]:
        reading.row["formation"] = 10**12


def all_saw_the_first(turbine, _):
    turbine.requests = [request._replace(seen=0) for request in turbine.requests]


def false_report(turbine, row):
    turbine.reported = [ReportedValues("forged", row.revision, {"integral_gain_per_s": 1}, 0, 0)]


TURBINES = [
    (control.one_command, twice),
    (control.one_command, lambda turbine, row: alter(turbine, row, epoch=row.epoch - 1)),
    (control.one_command, lambda turbine, row: alter(turbine, row, arrival=row.cycle + 1)),
    (control.agreement, other_hash),
    (control.majority_behind_each, lambda turbine, row: undecide(turbine, row, 1)),
    (control.majority_behind_each, votes_differ),
    (control.majority_behind_each, only_a_bystander_computed_it),
    (control.majority_behind_each, nobody_seconded),
    (control.majority_behind_each, alone_while_a_host_is_lost),
    (
        control.majority_behind_each,
        partial(alone_while_a_host_is_lost, episode="replace a dead host"),
    ),
    (control.deputies, partial(deputy, horizon=0)),
    (control.deputies, partial(deputy, undecided=4)),
    (control.deputies, partial(deputy, revision=-1)),
    (control.deputies, deputy_after_a_stop),
    (setpoints.stops_are_not_undone, run_unaware_of_a_stop),
    (setpoints.answers_agree, saved_and_refused),
    (setpoints.saved_is_in_force, forget_at_power_cut),
    (setpoints.nothing_else_is_applied, refused_yet_applied),
    (setpoints.values_follow_requests, lambda turbine, row: shown(turbine, row, run=None)),
    (control.service, lambda turbine, row: only_gap(turbine, row, 3)),
    (control.service, gap_outlasts_stall),
    (control.service, gap_outlasts_faults),
    (control.service, stall_of_a_timely_plant),
    (control.service, stop_outlasts_stall),
    (control.unsynchronized_is_silent, lambda turbine, row: note(turbine, row, "unsure")),
    (control.safe_stop, lambda turbine, row: only_gap(turbine, row, 6)),
    (control.safe_stop, one_replica_commands),
    (control.safe_stop, late_plant_runs_on),
    (control.safe_stop, timely_plant_runs_on),
    (control.safe_stop, deputy_delays_the_stop),
    (control.releases, nobody_restarted),
    (control.releases, partial(only_stop, cycles=51)),
    (control.releases, partial(only_stop, cycles=10, held=1)),
    (control.releases, partial(only_stop, cycles=45, times=20)),
    (control.releases, stop_after(kills=True, cycles=10)),
    (control.releases, latched_yet_released),
    (control.releases, trip_released),
    (control.ride_through, stop_after(kills=False, cycles=13)),
    (control.reintegration, lambda turbine, row: note(turbine, row, "started")),
    (setpoints.status_is_true, lambda turbine, row: drop(turbine, row, 50)),
    (setpoints.status_is_true, lambda turbine, row: shown(turbine, row, revision=10**6)),
    (setpoints.status_never_goes_back, newer_for_a_moment),
    (setpoints.no_silent_overwrite, all_saw_the_first),
    (setpoints.reported_values_are_true, false_report),
    (setpoints.old_data_is_marked, lambda *place: shown(*place, power_w=1, age_ms=401)),
]


def steady_command(turbine):
    """One from a stretch in which the turbine was watched, and commanded without a gap: the first
    of 80 cycles, or else the longest. A fault that loses records or revisions would excuse the
    forgeries, so none may be near."""

    def is_plain(row):
        near = row.cycle - setpoints.STALE_CYCLES, row.cycle + setpoints.STALE_CYCLES
        is_excused = control.may_be_unwritten(turbine, row.cycle, range(3))
        is_excused |= may_have_cold_started(turbine, *near)
        return row.cycle > turbine.readings[0].got and row.reason != "deputy" and not is_excused

    rows = enumerate(filter(is_plain, control.accepted(turbine, "control")))
    stretches = ([row for _, row in run] for _, run in groupby(rows, lambda it: it[1].cycle - it[0]))
    stretch = max((one[:81] for one in stretches), key=len)
    return stretch[max(len(stretch) - 31, len(stretch) // 4)]


def unnoticed_in_history(turbine):
    steady = steady_command(turbine)
    answers = pickle.dumps((turbine.requests, turbine.readings))
    known = {check: set(check(turbine)) for check in checks_of(TURBINES)}
    for place, (check, forge) in enumerate(TURBINES):
        forged = copy.copy(turbine)
        for name in ("commands", "hashes", "events", "faults"):
            setattr(forged, name, list(getattr(turbine, name)))
        forged.requests, forged.readings = pickle.loads(answers)
        forge(forged, steady)
        if all(breach in known[check] for breach in check(forged)):
            yield f"{check.__name__} does not notice forgery {place}"


def unnoticed_in_upgrade(turbine):
    """Forges the unit's first restart."""
    if not maintenance.restarts(turbine):
        yield "a unit that was to be upgraded never restarted"
        return
    restart = maintenance.restarts(turbine)[0]
    grant, known = maintenance.grant_of(turbine, restart) or 0, set(
        maintenance.restarts_follow_drains(turbine)
    )
    for replica, event in product({0, 1, 2} - restart.replicas, ["started", "absent"]):
        events = [one for one in turbine.events if (one.cycle, one.replica) != (grant, replica)]
        events += [Event(grant - 0.5, replica, event), Event(grant, replica, "drained")]
        if set(maintenance.restarts_follow_drains(replace(turbine, events=events))) <= known:
            yield f"restarts_follow_drains does not notice that replica {replica} was {event}"
    cycle = round(restart.begin)
    commands = [control.accepted(turbine, "control")[0]._replace(cycle=cycle + n) for n in (-1, 1)]
    stalls = Spans([Stall(cycle, cycle + 1, *restart.replicas)])
    forged = replace(turbine, commands=commands, stalls=stalls)
    if not any(maintenance.planned_work_costs_no_cycle(forged)):
        yield "planned_work_costs_no_cycle takes a stall of the stopped replica for an excuse"


def unnoticed_start(turbine):
    last = control.accepted(turbine, "control")[-1]
    if not any(
        maintenance.stays_stopped(replace(turbine, commands=[last, last._replace(pitch=0)]))
    ):
        yield "stays_stopped does not notice a falling pitch"


# Forgeries of the clients' record. Each returns the keys to replace.


def every_try_gets(status):
    def forge(record):
        answer = {"status": status, "text": '{"role": "operator"}'}
        credentials = record["credentials"]
        return {
            "credentials": [
                one | {"tries": [it | answer for it in one["tries"]]} for one in credentials
            ]
        }

    return forge


def requests_with(**fields):
    return lambda record: {"requests": [one | fields for one in record["requests"]]}


def answers_with(old, new):
    def edited(attempts):
        return [one | {"text": one["text"].replace(old, new)} for one in attempts]

    return lambda record: {
        "requests": [one | {"attempts": edited(one["attempts"])} for one in record["requests"]]
    }


def entries_with(**fields):
    return lambda record: {"trails": [[one | fields for one in record["trails"][0]], []]}


def alarms_forgotten(_):
    return {"alarms": [[], []]}


def isolated_throughout(_):
    return {
        "faults": [
            {"name": "cut gateway 0 off from the units", "held": 0, "released": float("inf")}
        ]
    }


GATEWAYS = [
    (gateways.credentials_follow_changes, every_try_gets(200)),
    (gateways.credentials_follow_changes, every_try_gets(401)),
    (gateways.alarms_are_shared, alarms_forgotten),
    (gateways.trails_agree, entries_with()),
    (gateways.orders_are_in_the_trail, entries_with(turbines=[])),
    (gateways.orders_are_in_the_trail, entries_with(before={"power_limit_w": 1})),
    (gateways.actions_are_in_the_trail, entries_with(outcome="refused")),
    (gateways.one_key_one_change, requests_with(key="the same")),
    (gateways.one_start_cycle, answers_with(',"results"', ',"start_cycle":1,"results"')),
    (gateways.one_start_cycle, answers_with('"saved"', '"saved","late":true')),
    (gateways.stops_are_not_held_up, answers_with('"saved"', '"refused","reason":"conflict"')),
    (gateways.isolated_gateway_shows_no_data, isolated_throughout),
]


def race(change, status, result, sent=0, retry_after="1"):
    attempt = {"status": status, "text": json.dumps({"results": [result | {"turbine": 0}]})}
    attempt |= {"sent": sent, "written": sent, "got": sent, "retry_after": retry_after}
    body = {"turbines": [0], "start_cycle": 1}
    return {"is_race": True, "change": change, "key": None, "body": body, "attempts": [attempt]}


BUSY = {"outcome": "refused", "reason": "busy"}


def only_requests(*requests):
    return lambda _: {"requests": requests, "faults": []}


RACES = [
    (
        gateways.no_earlier_run_undoes_a_stop,
        only_requests(
            race({"run": True}, 200, {"outcome": "saved", "revision": 2}),
            race({"run": False}, 200, {"outcome": "saved", "revision": 1}, sent=1),
        ),
    ),
    (gateways.overload_is_answered_as_documented, only_requests(race({"run": False}, 429, BUSY))),
    (
        gateways.overload_is_answered_as_documented,
        only_requests(race({}, 429, BUSY, retry_after=None)),
    ),
    (
        gateways.a_stop_is_refused_only_without_a_majority,
        only_requests(race({"run": False}, 409, BUSY)),
    ),
]


def notes_with(name, **fields):
    return lambda notes: {name: notes[name] | fields}


def histories_with(**fields):
    return lambda notes: {"histories": [history | fields for history in notes["histories"]]}


def races_with(**fields):
    return lambda notes: {"races": [race | fields for race in notes["races"]]}


def gap_filled(notes):
    return histories_with(utc_ms=[notes["frozen"][0] + probes.SLACK_MS], flow_mm_s=[1])(notes)


def started_early(notes):
    return notes_with(
        "order", results=[it | {"start_cycle": 1} for it in probes.saved_results(notes)]
    )(notes)


PROBES = [
    (probes.credentials_have_their_lifetimes, notes_with("login", asked=0, got=0)),
    (probes.a_partly_saved_order_is_partial, notes_with("order", entries=[{"outcome": "refused"}])),
    (probes.an_early_expiry_is_no_early_start, started_early),
    (
        probes.no_earlier_order_undoes_a_stop,
        races_with(earlier={"outcome": "saved", "revision": 2**40}),
    ),
    (probes.a_later_order_lifts_a_stop, races_with(later={"reason": "stopped_since"})),
    (probes.a_gateway_answers_before_it_ends, notes_with("last_answer", status=0)),
    (probes.a_gateway_answers_before_it_ends, notes_with("last_answer", modbus=None)),
    (probes.history_has_the_setpoints, histories_with(events=[])),
    (probes.history_shows_its_gaps, gap_filled),
    (probes.a_recording_is_true, lambda _: {"commanded": range(2**20)}),
    (
        probes.alarm_counts_wait_for_the_alarms,
        lambda _: {"counts": [{"statuses": [503, 503], "shown": [True, False]}]},
    ),
    (probes.only_trust_ends_the_wait, lambda _: {"sessions": [200, 200]}),
]


def checks_of(table):
    return list(dict(table))


def unnoticed_in_record(record, table):
    for place, (check, forge) in enumerate(table):
        known = set(check(record))
        if all(breach in known for breach in check(record | forge(record))):
            yield f"{check.__name__} does not notice forgery {place}"
