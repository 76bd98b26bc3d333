#!/usr/bin/env python3
"""Changes a site while it runs, under load and amid failures: spares, hand-backs, laws, a format,
growth and retirement. Exits 1 on a finding."""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from harness import load
from harness.audit import enter_own_network, flag_parser, run_audit
from harness.client import NO_ANSWER, Client
from harness.faults import FaultInjector, play
from harness.launcher import (
    GATEWAYS,
    NEXT_BUILD,
    REHEARSAL_FORMAT,
    PLANT,
    Site,
    eventually,
    paused,
    send_signal,
    wait_until,
)
from harness.stalls import StallDetector
from judge import forgeries, gateways, maintenance, verdict

TURBINES, HOSTS, SPARES, SPARE_AFTER_S = 7, 4, 2, 1
STOPPED_TURBINE = TURBINES - 1  # stopped once, and then given no order
GROWN_TURBINES, NEW_HOST = 9, HOSTS + SPARES
FIRST_SPARE, SECOND_SPARE = HOSTS, HOSTS + 1
OUTAGE_S = 0.47  # longer than a request lives, and shorter than a ride-through
PRESENT_WHILE_SILENT_S = 0.1  # as in the check of P7
LAW, FIRST_LAW = "storm_control", "pitch_and_brake"


def host(number):
    return "host", number


class Reconfigurer(FaultInjector):
    def __init__(self, array, client, seed):
        super().__init__(array, client, seed)
        self._pool = ThreadPoolExecutor()
        self._reload = "--reload", array.reload_command
        self.evacuated_kills = []

    def record(self):
        return super().record() | {"evacuated_kills": self.evacuated_kills}

    def episodes(self):
        return [
            self.stop_a_turbine,
            self.kill_a_host_drained_in_place,
            self.kill_an_evacuated_host_and_another,
            self.lose_two_hosts_in_turn,
            self.return_with_old_disks,
            lambda: self.cut_power_and_empty(2),
            self.hand_back_during_kills,
            self.freeze_a_host_until_it_is_replaced,
            self.switch_laws,
            self.raise_the_format,
            self.grow,
            self.retire_a_dead_host,
            lambda: self.cut_power_and_empty(NEW_HOST),
            self.retire_a_turbine,
        ]

    def _get(self, path):
        return self.client.get(path, 1)

    def _replica_hosts(self):
        units = (self._get(f"/turbines/{row['turbine']}") for row in self._rows())
        return {
            ("turbine", unit["turbine"], replica["replica"]): replica["host"]
            for unit in units
            for replica in unit["replicas"]
        }

    def _rows(self):
        return self._get("/status")["turbines"]

    def _replicas_on(self, *numbers):
        return [node for node, owner in self._replica_hosts().items() if owner in numbers]

    def _launch(self, *machines):
        for machine in machines:
            self.array.launch(machine)

    def _succeed(self, *words):
        self._expect(
            self.array.exit_status_of(*words) == 0, f"`tidal {words[0]}` fails; see commands.log"
        )

    def _note(self, turbine, change):
        return self.client.add_request("/setpoints", change | {"turbines": [turbine]}, change)

    def _order(self, turbine, change):
        return self.client.attempt(self._note(turbine, change), 0)

    def _succeed_with_order(self, words, turbines, change):
        """The command itself sends that change once to each turbine, and hides the answers."""
        attempt = {"status": NO_ANSWER, "text": "", "sent": time.monotonic()}
        self._succeed(*words)
        for turbine in turbines:
            self._note(turbine, change)["attempts"].append(attempt | {"got": time.monotonic()})

    def _kill_controllers(self, number):
        send_signal(self.array.processes_of(host(number))[1:], signal.SIGKILL)

    def stop_a_turbine(self):
        self._expect(
            self._order(STOPPED_TURBINE, {"run": False})["status"] == 200, "a stop is not saved"
        )

    def kill_a_host_drained_in_place(self):
        before = self._replica_hosts()
        self._succeed("drain", 3, "--in-place")
        with self._episode("lose a host", self._replicas_on(3), kills=True) as fault:
            self._kill_machines(fault, host(3))
            time.sleep(SPARE_AFTER_S + 1)
            self._launch(host(3))
        self._succeed("undrain", 3)
        self._expect(self._replica_hosts() == before, "a spare replaced a host drained in place")

    def kill_an_evacuated_host_and_another(self):
        before, nodes = self._replica_hosts(), self._replicas_on(3)
        self._succeed("drain", 3)
        self._expect(self._replicas_on(FIRST_SPARE) == nodes, "a drained host was not evacuated")
        kill = {"nodes": nodes, "begin": time.monotonic()}
        self._kill_machines(kill, host(3))  # which may destroy the records of its last votes
        self.evacuated_kills.append(kill)
        with self._episode("kill a host's controllers", self._replicas_on(0), kills=True):
            self._kill_controllers(0)
        self._launch(host(3))
        self._succeed("wait", 3)
        self._succeed("undrain", 3)
        self._expect(self._replica_hosts() == before, "an undrain left replicas on the spare")

    def _lose(self, number, spare):
        """The fault ends when the spare is due, so the check of P7 allows 2 s from then."""
        nodes = self._replicas_on(number)
        with self._episode("lose a host", nodes, kills=True) as fault:
            due = time.monotonic() + SPARE_AFTER_S - PRESENT_WHILE_SILENT_S
            self._kill_machines(fault, host(number))
            time.sleep(SPARE_AFTER_S / 2)
            taken = self._replicas_on(spare)
            if time.monotonic() < due:
                self._expect(not taken, f"spare {spare} did not wait")
            else:  # the check of P7 still judges the wait, from the records
                self.skipped.append(f"a look at spare {spare} while it waits: this one came late")
            time.sleep(SPARE_AFTER_S / 2)
        self._expect(
            self._replicas_on(spare) == nodes, f"spare {spare} is not in place of {number}"
        )

    def lose_two_hosts_in_turn(self):
        self._lose(0, FIRST_SPARE)
        self._lose(1, SECOND_SPARE)

    def return_with_old_disks(self):
        """Meanwhile a spare and both gateways restart, so the gateways forget where replicas
        are."""
        before = self._replica_hosts()
        with self._episode(
            "lose a host", self._replicas_on(FIRST_SPARE) + GATEWAYS, kills=True
        ) as one:
            one["may_refuse_stops"] = True
            self._kill_machines(one, host(FIRST_SPARE), *GATEWAYS)
            self._launch(host(0), host(1), *GATEWAYS, host(FIRST_SPARE))
        self._expect(self._replica_hosts() == before, "a host that returned took a replica")

    def _configuration(self):
        laws = [row.get("law") for row in self._rows()]
        return self._replica_hosts(), laws, self._get("/hosts").get("formats")

    def cut_power_and_empty(self, number):
        before, machines = self._configuration(), list(self.array.services)
        with self._episode("power cut", [*before[0], PLANT], kills=True) as fault:
            fault["may_refuse_stops"] = True
            self.array.kill(*sorted(machines, key=lambda machine: machine != PLANT))
            self.array.gather_records()
            self.array.horizons.append(0)
            shutil.rmtree(self.array.home(host(number)) / "data")
            self._launch(*machines)
        after = self._configuration()
        self._expect(after == before, f"a power cut turned {before} into {after}")

    def hand_back_during_kills(self):
        """The first hand-back is undisturbed. During the second a third host's controllers are
        killed, which may stop turbines."""
        with self._planned_work("hand back"):
            self._succeed("hand-back", "--host", 0)
        nodes = self._replicas_on(SECOND_SPARE, 2)
        with self._episode("kill during a hand-back", nodes, kills=True) as fault:
            fault["may_refuse_stops"] = True
            move = self._pool.submit(self.client.ask, 0, "/places/move", {"host": 1}, wait_s=10)
            time.sleep(self._random.uniform(0.02, 0.08))
            self._kill_controllers(2)
            move.result()
        self._succeed("hand-back")
        self._expect(not self._replicas_on(FIRST_SPARE, SECOND_SPARE), "a spare keeps its replicas")

    def _frozen(self, *numbers):
        return paused(self.array.processes_of(*map(host, numbers)))

    def freeze_a_host_until_it_is_replaced(self):
        """The host wakes with its state intact, and its replicas still believe that they lead."""
        nodes = self._replicas_on(2)
        with self._episode("freeze a host", nodes), self._frozen(2):
            time.sleep(SPARE_AFTER_S + 1)
        self._expect(
            self._replicas_on(FIRST_SPARE) == nodes, "a host that woke took its replicas back"
        )
        self._stop_during_an_outage(nodes[0][1])
        with self._planned_work("hand back"):
            self._succeed("hand-back")

    def _stop_during_an_outage(self, turbine):
        """The stop expires, and the gateway must issue it again. It must apply only once."""
        hosts = {owner for node, owner in self._replica_hosts().items() if node[1] == turbine}
        hosts = [FIRST_SPARE, min(hosts)]
        with self._episode("freeze two hosts briefly", self._replicas_on(*hosts)):
            with self._frozen(*hosts):
                time.sleep(0.01)
                stop = self._pool.submit(self._order, turbine, {"run": False})
                time.sleep(OUTAGE_S)
        self._expect(stop.result()["status"] == 200, f"a stop in an outage got {stop.result()}")
        if "reissued" not in stop.result()["text"]:
            self.skipped.append("a stop that is issued again: this one did not expire")

    def _switch(self, law):
        body = {"turbines": "all", "law": law}
        status = self.client.ask(0, "/laws/switch", body, wait_s=10)["status"]
        self._expect(status == 200, f"a switch to {law} is answered {status}")
        runs = lambda: all(row.get("law") == law for row in self._rows())
        self._expect(wait_until(runs, 1), f"not all run {law}")

    def switch_laws(self):
        with self._planned_work("switch the law"):
            self._switch(LAW)
        for law in (FIRST_LAW, LAW):
            with self._episode("kill during a switch", self._replicas_on(1), kills=True):
                switch = self._pool.submit(self._switch, law)
                time.sleep(self._random.uniform(0, 0.04))
                self._kill_controllers(1)
            switch.result()

    def _await_spare(self, machine, is_lost):
        """An idle spare has no replica whose return would show that its new build has reported."""

        def is_shown_by(gateway):
            cluster = self.client.read("/cluster", gateway)
            return cluster and (cluster["hosts"][machine[1]]["state"] == "lost") == is_lost

        eventually(lambda: all(map(is_shown_by, (0, 1))), f"the restart of {machine}")

    def raise_the_format(self):
        os.environ.update(NEXT_BUILD)  # for every command and machine that starts from now on
        self._expect(self.array.exit_status_of("raise-format") == 1, "old builds' format is raised")
        for machine in [one for one in self.array.services if one != PLANT]:
            nodes = self._replicas_on(machine[1]) if machine[0] == "host" else [machine]
            with self._episode("restart with the new build", nodes, kills=True):
                self.array.terminate(machine)
                if not nodes:
                    self._await_spare(machine, is_lost=True)
                self._launch(machine)
                if not nodes:
                    self._await_spare(machine, is_lost=False)
        (before,) = self._get("/hosts")["formats"]
        with self._planned_work("raise the format"):
            self._succeed("raise-format")
        raised = [before | {"format": REHEARSAL_FORMAT}]
        self._expect(wait_until(lambda: self._get("/hosts")["formats"] == raised, 1), "not raised")

    def grow(self):
        """At first the new host is not there."""
        words = ["grow", "--turbines", GROWN_TURBINES, *self._reload]
        words += ["--hosts", self.array.give_address(host(NEW_HOST))]
        with self._planned_work("grow"):
            self._expect(
                self.array.exit_status_of(*words) == 1, "it grows onto a host that is not there"
            )
            self.array.deploy(host(NEW_HOST))
            self._launch(host(NEW_HOST))
            eventually((self.array.home(host(NEW_HOST)) / "runtime/keyring").exists, "the new host")
            self._succeed_with_order(words, range(TURBINES, GROWN_TURBINES), {"run": True})
        self._expect(all(map(self._gateway_is_ready, (0, 1))), "/gateways fails after a new plan")
        self._expect(
            len(self._replicas_on(NEW_HOST)) > GROWN_TURBINES - TURBINES, "no replica moved"
        )
        for turbine in range(TURBINES, GROWN_TURBINES):
            status = self._order(turbine, {"power_limit_w": 100_000 + turbine})["status"]
            self._expect(status == 200, f"new turbine {turbine} answers {status}")
        runs = lambda: all(row.get("run") for row in self._rows()[TURBINES:])
        self._expect(wait_until(runs, 1), "a new turbine was not ordered to run")

    def retire_a_dead_host(self):
        self._lose(0, FIRST_SPARE)
        with self._planned_work("retire a host"):
            self._succeed("retire", "--host", 0, *self._reload)
        self._expect(
            not self._replicas_on(0, FIRST_SPARE), "a retired host's replicas have not moved"
        )

    def retire_a_turbine(self):
        with self._planned_work("retire a turbine"):
            words = "retire", "--turbine", STOPPED_TURBINE, *self._reload
            self._succeed_with_order(words, [STOPPED_TURBINE], {"run": False})
        status = self._order(STOPPED_TURBINE, {"run": True})["status"]
        self._expect(status == 409, f"a retired turbine answers an order with {status}")
        self._expect(
            self._rows()[STOPPED_TURBINE]["state"] == "retired", "it is not shown as retired"
        )


def reconfigure(array, seed):
    client = Client(array, seed)
    client.wait_for_service()
    engineer = Reconfigurer(array, client, seed)
    processes = [kind(array, seed) for kind in (load.Operators, load.Editors, load.RaceClients)]
    play(engineer.episodes())
    return load.finish(processes, client) | engineer.record()


def record_run(flags, folder):
    array = Site(flags.tidal, folder, TURBINES, HOSTS, SPARES)
    array.allow_modbus_writes()
    array.edit_config("spare_after_s = 20", f"spare_after_s = {SPARE_AFTER_S}")
    array.turbines = STOPPED_TURBINE  # the load addresses only the turbines before that one
    detector = StallDetector()
    try:
        array.start()
        record = reconfigure(array, flags.seed)
    finally:
        array.stop()
        stalls = detector.finish()
    array.gather_records()
    for log in folder.glob("machines/*/log"):
        deaths = (line for line in log.read_text().splitlines() if "starting it again" in line)
        record["findings"] += [line for line in deaths if "signal 9" not in line]
    record["expects_moves"] = True
    record["first_added"] = TURBINES
    return record | stalls | {"turbines": GROWN_TURBINES, "horizons": array.horizons}


def judge(tidal, folder, record):
    def turbine_checks(number):
        checks = [maintenance.planned_work_costs_no_cycle, maintenance.keeps_its_law]
        if number == STOPPED_TURBINE:
            checks += [maintenance.stays_stopped, forgeries.unnoticed_start]
        return checks

    record_checks = [
        *forgeries.checks_of(forgeries.RACES),
        gateways.races_met_every_answer,
        partial(forgeries.unnoticed_in_record, table=forgeries.RACES),
    ]
    figures = gateways.race_figures(record)
    return verdict.judge_audit(tidal, folder, record, turbine_checks, record_checks, figures)


if __name__ == "__main__":
    enter_own_network()
    run_audit(flag_parser(__doc__).parse_args(), record_run, judge)
