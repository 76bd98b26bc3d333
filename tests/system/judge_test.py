#!/usr/bin/env python3
"""The judge can fail. Each check finds nothing in a sound, hand-made record, and notices every
forgery of that record. No array runs."""

import json
import struct
import unittest
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

from judge import control, forgeries, gateways, history, maintenance, probes, promises
from judge import setpoints, verdict
from judge.history import Answer, Command, Event, Fault, Gap, Hash, Reading, Request, Turbine

LAST_CYCLE = 600
START, LIMIT_W = 20, 300_000  # of revision 1
STOP, RESTART = 300, 400
DRAINED, KILLED, STARTED, ADMITTED = 495, 500, 510, 515  # replica 2's host is upgraded


def revision_in(cycle):
    return int(cycle >= START) + int(cycle >= RESTART)


def sound_turbine():
    """It is given a limit, stops while two replicas are paused, is restarted, and is upgraded."""
    turbine = Turbine(0, boots=[(1, LAST_CYCLE)], horizons=[0])
    for cycle in range(1, LAST_CYCLE + 1):
        revision = revision_in(cycle)
        command = Command(cycle, cycle, 30, 0, "control", True, "", 90.0, revision)
        if cycle == STOP:
            turbine.commands.append(command._replace(kind="safe_stop"))
        elif not STOP < cycle < RESTART:
            turbine.commands.append(command)
            turbine.seconders[cycle] = 1
            replicas = range(2 if KILLED <= cycle < ADMITTED else 3)
            turbine.hashes += [
                Hash(cycle, replica, f"hash {cycle}", revision) for replica in replicas
            ]
    for cycle in [*range(30, STOP - 10, 10), LAST_CYCLE - 10]:
        row = setpoints.DEFAULTS | {"power_limit_w": LIMIT_W, "revision": revision_in(cycle)}
        row |= {
            "condition": "commanded",
            "cycle": cycle,
            "age_ms": 0,
            "whole_replicas": 3,
            "formation": 1,
        }
        turbine.readings.append(Reading(cycle, cycle, row, "gateway", cycle / 100, cycle / 100))

    def request(name, change, sent, *answer):
        return Request(name, change, sent, sent + 40, [Answer(*answer, sent + 2)])

    turbine.requests = [
        request("limit", {"power_limit_w": LIMIT_W}, START - 5, "saved", 1, START),
        request("too late", {"power_limit_w": 7}, 100, "refused", None, None),
        request("restart", {"power_limit_w": LIMIT_W}, RESTART - 5, "saved", 2, RESTART),
    ]
    turbine.faults = [
        Fault("pause", {1, 2}, False, STOP - 1, STOP, RESTART - 10, RESTART - 10, RESTART),
        Fault("upgrade", {2}, True, KILLED, None, None, STARTED, ADMITTED),
    ]
    names = "drained", "started", "sure", "admitted", "whole"
    cycles = DRAINED, STARTED, STARTED + 1, ADMITTED, ADMITTED
    turbine.events = [Event(cycle, 2, name) for cycle, name in zip(cycles, names)]
    turbine.planned = [("upgrade", DRAINED, ADMITTED)]
    return turbine


def answer(path, body, sent, status=200):
    text = json.dumps(body, separators=",:")
    return {"gateway": 0, "path": path, "status": status, "text": text, "sent": sent, "got": sent}


def sound_record():
    """A token is made and revoked, an alarm acknowledged, and two orders saved."""
    done = {"outcome": "saved", "copies": 2}
    made = answer("/tokens", done, 1) | {"entry": "token.add a"}
    end = answer("/tokens/a", done, 3) | {"entry": "token.revoke a", "body": None}
    tries = [answer("/session", {"role": "operator"}, 2), answer("/session", {}, 4, 401)]
    trail = [{"action": name, "subject": "a"} for name in ("token.add", "token.revoke")]
    requests = []
    for turbines, change in ([0, 1], {"power_limit_w": 7}), ([0], {"run": False}):
        previous = {name: setpoints.DEFAULTS[name] for name in change}
        result = {"outcome": "saved", "start_cycle": 205, "previous": previous}
        results = [result | {"turbine": turbine} for turbine in turbines]
        attempts = [answer("/setpoints", {"id": "1", "start_cycle": 205, "results": results}, 2)]
        requests.append({"change": change, "body": {"turbines": turbines}, "attempts": attempts})
        trail.append(
            {"action": "setpoints", "turbines": turbines, "before": previous, "after": change}
        )
    common = {"who": "ada", "gateway": 0, "outcome": "saved", "detail": "request 1"}
    trail = [entry | common | {"id": place} for place, entry in enumerate(trail)]
    alarm = {"id": "host_lost-2-100", "kind": "host_lost", "acknowledged": {}}
    return {
        "faults": [],
        "requests": requests,
        "readings": [answer("/status", {"turbines": [{"condition": "commanded"}]}, 2)],
        "credentials": [{"made": made, "end": end, "tries": tries}],
        "actions": [made, end],
        "acknowledgements": [answer("/alarms", done, 2) | {"alarm": alarm["id"]}],
        "alarms": [[alarm], [alarm]],
        "trails": [trail, trail],
    }


def sound_notes():
    saved = {"turbine": 0, "outcome": "saved", "revision": 1, "start_cycle": 20}
    event = {"kind": "setpoint", "revision": 1, "cycle": 20, "power_limit_w": 7}
    login = {kind: {"expires_utc_ms": 10**6 + ms} for kind, ms in probes.LIFETIMES_MS.items()}
    return {
        "login": login | {"asked": 10**6, "got": 10**6},
        "order": {
            "body": {"start_cycle": 20, "power_limit_w": 7},
            "results": [saved],
            "entries": [{"outcome": "partial", "detail": "[0]"}],
        },
        "races": [{"earlier": saved, "stop": saved | {"revision": 2}, "later": saved}],
        "last_answer": {"status": 504, "modbus": 11},
        "histories": [{"events": [event], "utc_ms": [1500], "flow_mm_s": [None], "step_ms": 1000}],
        "frozen": [0, 3500],
        "recording": {"turbine": 0, "cycles": [{"cycle": 1, "outcome": "stopped"}]},
        "commanded": [],
        "counts": [{"statuses": [503, 503], "shown": [False, False]}],
        "sessions": [503, 200],
    }


def store_with(revision, limit_w):
    def slot(sequence, *contents):
        return struct.pack("<8xHQIQQi", 2, sequence, 20, 0, *contents).ljust(4096, b"\0")

    return slot(1, 0, 500_000) + slot(2, revision, limit_w)


class TheJudge(unittest.TestCase):
    def setUp(self):
        self.turbine = sound_turbine()

    def expect(self, check, *forged):
        """The check passes the sound turbine, and fails it with each of these sets of fields."""
        self.assertEqual(list(check(self.turbine)), [])
        for place, fields in enumerate(forged):
            self.assertTrue(any(check(replace(self.turbine, **fields))), f"forgery {place}")

    def last_shows(self, **fields):
        *others, last = self.turbine.readings
        return {"readings": [*others, last._replace(row=last.row | fields)]}

    def test_notices_every_forgery_of_a_history(self):
        self.assertEqual(verdict.breaches(self.turbine, verdict.EVERY_TURBINE), [])
        self.assertEqual(list(forgeries.unnoticed_in_history(self.turbine)), [])

    def test_notices_every_forgery_of_the_gateways_answers(self):
        for record, table in [
            (sound_record(), forgeries.GATEWAYS),
            (sound_record(), forgeries.RACES),
            (sound_notes(), forgeries.PROBES),
        ]:
            self.assertEqual(verdict.breaches(record, forgeries.checks_of(table)), [])
            self.assertEqual(list(forgeries.unnoticed_in_record(record, table)), [])

    def test_notices_what_a_power_cut_lost(self):
        confirmed = [{"token": "revoked", "status": 401}, {"revision": 2}]
        state = {"gateway": 0, "confirmed": confirmed, "statuses": {"revoked": 401}, "revision": 2}
        self.assertFalse(any(gateways.confirmed_changes_survive(state)))
        for forged in {"statuses": {"revoked": 200}}, {"revision": 1}:
            self.assertTrue(any(gateways.confirmed_changes_survive(state | forged)))

    def test_notices_a_hasty_or_costly_upgrade(self):
        self.expect(maintenance.restarts_follow_drains, {"events": self.turbine.events[1:]})
        self.expect(maintenance.planned_work_costs_no_cycle, {"planned": [("work", 0, LAST_CYCLE)]})
        self.assertEqual(list(forgeries.unnoticed_in_upgrade(self.turbine)), [])

    def test_notices_a_reconfiguration_that_starts_a_turbine_or_drops_its_law(self):
        self.expect(maintenance.stays_stopped)
        self.assertEqual(list(forgeries.unnoticed_start(self.turbine)), [])
        self.expect(maintenance.keeps_its_law, self.last_shows(law_fault="crashed"))

    def test_notices_a_restore_of_other_values(self):
        def findings(limit_w):
            restored = setpoints.DEFAULTS | setpoints.PARAMETERS | {"power_limit_w": limit_w}
            backup = {
                "before": [{"revision": 1}],
                "after": [{"revision": 2}],
                "restored": [restored],
            }
            return list(maintenance.restored_values_were_in_force(self.turbine, backup))

        self.assertFalse(findings(LIMIT_W))
        self.assertTrue(findings(500_000))

    def test_notices_lost_setpoints_by_cycle_number_alone(self):
        shows = self.last_shows
        self.expect(
            setpoints.limits_match_answers,
            shows(power_limit_w=7, revision=3),
            shows(power_limit_w=8),
        )
        self.expect(
            setpoints.last_status_has_the_last_change, shows(revision=1), shows(power_limit_w=8)
        )
        self.expect(
            partial(setpoints.decides_at_the_end, end=LAST_CYCLE),
            {"hashes": self.turbine.hashes[:-3]},
            {"hashes": [], "commands": self.turbine.commands[:-1]},
        )

    def test_notices_a_replacement_that_was_not_properly_admitted(self):
        def check(store):
            return partial(
                maintenance.replacement_is_admitted, replica=2, killed=KILLED, store=store
            )

        hashes, events = self.turbine.hashes, self.turbine.events
        self.expect(
            check(store_with(2, LIMIT_W)),
            {"hashes": [it for it in hashes if it.replica != 1 or it.cycle >= ADMITTED]},
            {"hashes": [*hashes, Hash(ADMITTED - 1, 2, f"hash {ADMITTED - 1}", 2)]},
            {"hashes": [*hashes, Hash(ADMITTED + 5, 2, "another", 2)]},
            {"hashes": [it for it in hashes if it.replica != 2]},
            {"events": [it for it in events if it.name != "admitted"]},
            {"events": [Event(STARTED, 0, "started"), *events]},
        )
        for store in store_with(2, LIMIT_W + 1), store_with(1, LIMIT_W), bytes(8192):
            self.assertTrue(any(check(store)(self.turbine)))
        self.assertTrue(
            maintenance.has_saved_setpoints(store_with(1, LIMIT_W), self.turbine, RESTART - 1)
        )


class ALimitBesideAStop(unittest.TestCase):
    """The stop is revision 2, and the limit before it is LIMIT_W."""

    def findings(self, limit_w, sent=RESTART - 5, held_in=None, **result):
        turbine = sound_turbine()
        del turbine.requests[-1]
        last = turbine.readings[-1]
        turbine.readings[-1] = last._replace(row=last.row | {"run": False})
        if held_in:
            row = {"awaits_locks": True, "condition": "waiting"}
            turbine.readings.insert(0, Reading(held_in, held_in, row, None, 0, 0))
        text = json.dumps({"results": [result | {"turbine": 0}]})
        attempt = {"status": 200, "text": text, "sent": sent / 100, "got": (RESTART + 2) / 100}
        request = {"path": "/setpoints", "body": {"turbines": [0]}, "attempts": [attempt]}
        request["change"] = {"run": False, "power_limit_w": limit_w}
        history.add_request({0: turbine}, history.ElapsedClock(), request)
        return list(setpoints.values_follow_requests(turbine))

    def test_is_left_out_only_if_it_is_higher_and_in_a_hold_of_that_time(self):
        saved = {"outcome": "saved", "revision": 2, "start_cycle": RESTART, "reason": "locked"}
        self.assertFalse(self.findings(LIMIT_W + 1, held_in=RESTART, **saved))
        self.assertTrue(self.findings(LIMIT_W - 1, held_in=RESTART, **saved))
        self.assertTrue(self.findings(LIMIT_W + 1, held_in=START, **saved))

    def test_whose_outcome_is_unknown_is_left_out_only_after_a_hold_or_a_delay(self):
        self.assertFalse(self.findings(7, held_in=RESTART, outcome="unknown"))
        self.assertFalse(self.findings(7, sent=RESTART - 40, outcome="unknown"))
        self.assertTrue(self.findings(7, outcome="unknown"))


class StartsAndStops(unittest.TestCase):
    def run_of(self, stop_sent, start_wrote=100, **of_start):
        def order(sent, wrote, revision, run):
            times = {"sent": sent, "wrote": wrote, "last_wrote": wrote, "acked": wrote + 0.1}
            kind = {"run": run, "is_start": run, "is_stop": not run, "path": "/setpoints"}
            fate = {"revision": revision, "is_refused": False, "may_repeat": False}
            return times | kind | fate | {"calls": [{"key": "key", "got": wrote + 0.1}]}

        start, stop = order(100, start_wrote, 1, True), order(stop_sent, stop_sent, 2, False)
        orders = [SimpleNamespace(**start | of_start), SimpleNamespace(**stop)]
        turbine = SimpleNamespace(number=0, orders=orders, saved=orders)
        turbine.readings = [({"sent": 123, "got": 123.1}, {"run": True, "revision": 2})]
        turbine.is_comparable = lambda *_: True
        return SimpleNamespace(all=[turbine] * 100)

    def test_a_keyed_start_undoes_a_stop_only_if_it_may_repeat_and_was_repeated(self):
        _, check = promises.CHECKS["earlier_orders_undo_no_stop"]
        self.assertTrue(any(check(self.run_of(120))))
        self.assertTrue(any(check(self.run_of(120, last_wrote=121))))
        self.assertTrue(any(check(self.run_of(120, may_repeat=True))))
        self.assertFalse(any(check(self.run_of(120, may_repeat=True, last_wrote=121))))

    def test_a_race_is_not_judged_if_the_start_was_stamped_after_the_stop(self):
        self.assertEqual(promises.share_of_races_not_judged(self.run_of(100.02)), 0)
        self.assertEqual(promises.share_of_races_not_judged(self.run_of(100.02, 100.03)), 1)


class Starvation(unittest.TestCase):
    """Cycles 100 to 104 are missed, from 1.00 s on. The unit is on core 0, and another on core 1."""

    def is_excused(self, percent=30, check=control.service, **seen):
        turbine = sound_turbine()
        turbine.commands = [row for row in turbine.commands if not 100 <= row.cycle <= 104]
        turbine.gaps, turbine.planned = [Gap(100, 104, 1.0, 1.05, 0)], [("work", 0, 200)]
        cores = [[["turbine", number, 0, 0], [[0, 6, [number]]]] for number in (0, 1)]
        record = {"cores": cores, "steal_percent": percent}
        for kind in "stalls", "steals":
            record[kind] = {"0": [], "1": []} | seen.get(kind, {})
        history.add_stalls(turbine, record)
        self.findings = verdict.breaches(turbine, [check])
        self.assertEqual(len(self.findings), 1)
        return verdict.failed_by_starvation(self.findings)

    def test_is_blamed_only_soon_after_time_was_withheld_from_the_units_own_cores(self):
        for check in control.service, maintenance.planned_work_costs_no_cycle:
            is_excused = partial(self.is_excused, check=check)
            self.assertTrue(is_excused(steals={"0": [[0.6, 0.7]]}))
            self.assertTrue(is_excused(stalls={"0": [[0.6, 0.7]]}))
            self.assertFalse(is_excused())
            self.assertFalse(is_excused(steals={"1": [[0.6, 1.1]]}))
            self.assertFalse(is_excused(steals={"0": [[0.3, 0.4], [1.1, 1.2]]}))
            self.assertFalse(is_excused(percent=4, steals={"0": [[0.6, 0.7]]}))

    def test_is_not_blamed_for_a_gap_that_outlasts_it_by_three_cycles(self):
        self.assertFalse(self.is_excused(steals={"0": [[0.4, 0.515]]}))
        self.assertTrue(self.is_excused(steals={"0": [[0.4, 0.525]]}))

    def test_is_blamed_only_for_service(self):
        self.assertTrue(self.is_excused(steals={"0": [[0.6, 0.7]]}))
        for other in ("one_command", "two commands"), ("service", "never commanded"):
            self.assertFalse(verdict.failed_by_starvation([*self.findings, other]))
        self.assertFalse(verdict.failed_by_starvation([]))


class AnUnprovenStop(unittest.TestCase):
    def test_comes_only_at_the_start_or_the_end_of_each_runs_wait_for_the_gateways(self):
        runs = [range(100, 300), range(1000, 1510)]
        turbine = Turbine(0, plant_kills=[(run.start - 50, run.start) for run in runs])
        refused = "control", False, "unsaved_run"
        turbine.commands = [Command(n, n, 30, 0, *refused, 90.0, 0) for run in runs for n in run]
        allowed = setpoints.first_commands_after_kills(turbine)
        self.assertEqual(allowed & {100, 200, 1000, 1200, 1505}, {100, 1000, 1505})


if __name__ == "__main__":
    unittest.main()
