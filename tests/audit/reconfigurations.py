"""Spares, hand-backs, laws, formats, growth and retirement, each with something going wrong."""

import contextlib
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from chores import Engineer
from clients import NO_ANSWER
from estate import GATEWAYS, PLANT
from farm import send_signal, wait_until
from probes import eventually

TURBINES, HOSTS, SPARES, SPARE_AFTER_S = 7, 4, 2, 1
PARKED = TURBINES - 1  # stopped once, and then given no order
GROWN_TURBINES, NEW_HOST = 9, HOSTS + SPARES
FIRST_SPARE, SECOND_SPARE = HOSTS, HOSTS + 1
OUTAGE_S = 0.47  # longer than a request lives, and shorter than a ride-through
OLDER_BUILD = {"TIDAL_ACT_AS_OLDER_BUILD": "1"}
LAW, FIRST_LAW = "storm_control", "pitch_and_brake"

# What Ansible and systemd would do for one machine.
RELOAD = """home={folder}/machines/$TIDAL_ADDRESS
test -d $home && cp -r $TIDAL_FOLDER/. $home &&
CONFIGURATION_DIRECTORY=$home RUNTIME_DIRECTORY=$home/runtime MAINPID=$(cat $home/pid) {script}"""


def host(number):
    return "host", number


class Reconfigurer(Engineer):
    def __init__(self, farm, clients, seed):
        super().__init__(farm, clients, seed)
        self.skipped, self._build, self._pool = [], OLDER_BUILD, ThreadPoolExecutor()
        script = Path(__file__).resolve().parents[2] / "deploy/reload"
        self._reload = "--reload", RELOAD.format(folder=farm.folder, script=script)

    def episodes(self):
        return [
            self.park,
            self.kill_a_drained_host,
            self.lose_two_hosts_in_turn,
            self.return_with_old_disks,
            lambda: self.cut_power_and_empty(2),
            self.hand_back_amid_deaths,
            self.freeze_a_host_until_it_is_replaced,
            self.switch_laws,
            self.raise_the_format,
            self.grow,
            self.retire_a_dead_host,
            lambda: self.cut_power_and_empty(NEW_HOST),
            self.retire_a_turbine,
        ]

    def _get(self, path):
        return eventually(lambda: self.clients.read(path, 1), path)

    def _holders(self):
        units = (self._get(f"/turbines/{row['turbine']}") for row in self._rows())
        return {
            ("turbine", unit["turbine"], replica["replica"]): replica["host"]
            for unit in units
            for replica in unit["replicas"]
        }

    def _rows(self):
        return self._get("/status")["turbines"]

    def _held_by(self, *numbers):
        return [node for node, holder in self._holders().items() if holder in numbers]

    def _launch(self, *machines):
        for machine in machines:
            self.farm.launch(machine, **self._build)

    def _succeed(self, *words):
        self._expect(
            self.farm.status_of(*words) == 0, f"`tidal {words[0]}` fails; see commands.log"
        )

    def _note(self, turbine, change):
        request = {"path": "/setpoints", "body": change | {"turbines": [turbine]}}
        self.clients.requests.append(request | {"change": change, "attempts": []})
        return self.clients.requests[-1]

    def _order(self, turbine, change):
        request = self._note(turbine, change)
        self.clients.attempt(request, 0, 0)
        return request["attempts"][0]

    def _kill_controllers(self, number):
        send_signal(self.farm.processes_of(host(number))[1:], signal.SIGKILL)

    def park(self):
        self._expect(self._order(PARKED, {"run": False})["status"] == 200, "a stop is not saved")

    def kill_a_drained_host(self):
        before = self._holders()
        self._succeed("drain", 3)
        with self._episode("lose a host", self._held_by(3), kills=True):
            self.farm.kill(host(3))
            time.sleep(SPARE_AFTER_S + 1)
            self._launch(host(3))
        self._succeed("undrain", 3)
        self._expect(self._holders() == before, "a spare replaced a drained host")

    def _lose(self, number, spare):
        """The fault ends when the spare is due, so P7's check gives it 2 s from then."""
        nodes = self._held_by(number)
        with self._episode("lose a host", nodes, kills=True):
            self.farm.kill(host(number))
            time.sleep(SPARE_AFTER_S / 2)
            self._expect(not self._held_by(spare), f"spare {spare} did not wait")
            time.sleep(SPARE_AFTER_S / 2)
        self._expect(self._held_by(spare) == nodes, f"spare {spare} is not in place of {number}")

    def lose_two_hosts_in_turn(self):
        self._lose(0, FIRST_SPARE)
        self._lose(1, SECOND_SPARE)

    def return_with_old_disks(self):
        """Meanwhile a spare reboots, and the gateways forget who holds what."""
        before = self._holders()
        with self._episode("lose a host", self._held_by(FIRST_SPARE) + GATEWAYS, kills=True) as one:
            one["may_refuse_stops"] = True
            self.farm.kill(host(FIRST_SPARE), *GATEWAYS)
            self._launch(host(0), host(1), *GATEWAYS, host(FIRST_SPARE))
        self._expect(self._holders() == before, "a host that returned took a seat")

    def _configuration(self):
        laws = [row.get("law") for row in self._rows()]
        return self._holders(), laws, self._get("/hosts").get("formats")

    def cut_power_and_empty(self, number):
        before, machines = self._configuration(), list(self.farm.services)
        with self._episode("power cut", [*before[0], PLANT], kills=True) as fault:
            fault["may_refuse_stops"] = True
            self.farm.kill(*sorted(machines, key=lambda machine: machine != PLANT))
            self.farm.gather_records()
            self.farm.horizons.append(0)
            shutil.rmtree(self.farm.home(host(number)) / "data")
            self._launch(*machines)
        after = self._configuration()
        self._expect(after == before, f"a power cut turned {before} into {after}")

    def hand_back_amid_deaths(self):
        """One in calm. During the other a third host's controllers die, which may stop turbines."""
        with self._at_no_cost("hand back"):
            self._succeed("hand-back", "--host", 0)
        nodes = self._held_by(SECOND_SPARE, 2)
        with self._episode("kill during a hand-back", nodes, kills=True) as fault:
            fault["may_refuse_stops"] = True
            move = self._pool.submit(self.clients.ask, 0, "/places/move", {"host": 1}, wait_s=10)
            time.sleep(self._random.uniform(0.02, 0.08))
            self._kill_controllers(2)
            move.result()
        self._succeed("hand-back")
        self._expect(not self._held_by(FIRST_SPARE, SECOND_SPARE), "a spare keeps its places")

    @contextlib.contextmanager
    def _frozen(self, *numbers):
        pids = self.farm.processes_of(*map(host, numbers))
        try:
            send_signal(pids, signal.SIGSTOP)
            yield
        finally:
            send_signal(pids, signal.SIGCONT)

    def freeze_a_host_until_it_is_replaced(self):
        """It wakes with its memory, and still thinks that it leads."""
        nodes = self._held_by(2)
        with self._episode("freeze a host", nodes), self._frozen(2):
            time.sleep(SPARE_AFTER_S + 1)
        self._expect(self._held_by(FIRST_SPARE) == nodes, "a host that woke took its seats back")
        self._stop_during_an_outage(nodes[0][1])
        with self._at_no_cost("hand back"):
            self._succeed("hand-back")

    def _stop_during_an_outage(self, turbine):
        """The stop expires, and the gateway must issue it again. It must apply only once."""
        hosts = {holder for node, holder in self._holders().items() if node[1] == turbine}
        hosts = [FIRST_SPARE, min(hosts)]
        with self._episode("freeze two hosts briefly", self._held_by(*hosts)):
            with self._frozen(*hosts):
                time.sleep(0.01)
                stop = self._pool.submit(self._order, turbine, {"run": False})
                time.sleep(OUTAGE_S)
        self._expect(stop.result()["status"] == 200, f"a stop in an outage got {stop.result()}")
        if "reissued" not in stop.result()["text"]:
            self.skipped.append("a stop that is issued again: this one did not expire")

    def _switch(self, law):
        body = {"turbines": "all", "law": law}
        status = self.clients.ask(0, "/laws/switch", body, wait_s=10)["status"]
        self._expect(status == 200, f"a switch to {law} is answered {status}")
        runs = lambda: all(row.get("law") == law for row in self._rows())
        self._expect(wait_until(runs, 1), f"not all run {law}")

    def switch_laws(self):
        with self._at_no_cost("switch the law"):
            self._switch(LAW)
        for law in (FIRST_LAW, LAW):
            with self._episode("kill during a switch", self._held_by(1), kills=True):
                switch = self._pool.submit(self._switch, law)
                time.sleep(self._random.uniform(0, 0.04))
                self._kill_controllers(1)
            switch.result()

    def raise_the_format(self):
        self._expect(self.farm.status_of("raise-format") == 1, "old builds' format is raised")
        self._build = {}
        for machine in [one for one in self.farm.services if one != PLANT]:
            nodes = self._held_by(machine[1]) if machine[0] == "host" else [machine]
            with self._episode("restart with the new build", nodes, kills=True):
                self.farm.halt(machine)
                self._launch(machine)
        (before,) = self._get("/hosts")["formats"]
        with self._at_no_cost("raise the format"):
            self._succeed("raise-format")
        raised = [before | {"format": before["format"] + 1}]
        self._expect(wait_until(lambda: self._get("/hosts")["formats"] == raised, 1), "not raised")

    def grow(self):
        """At first the new host is not there."""
        words = ["grow", "--turbines", GROWN_TURBINES, *self._reload]
        words += ["--hosts", self.farm.give_address(host(NEW_HOST))]
        with self._at_no_cost("grow"):
            self._expect(self.farm.status_of(*words) == 1, "it grows onto a host that is not there")
            self.farm.deploy(host(NEW_HOST))
            self._launch(host(NEW_HOST))
            eventually((self.farm.home(host(NEW_HOST)) / "runtime/keyring").exists, "the new host")
            self._succeed(*words)
        self._expect(all(map(self._in_touch, (0, 1))), "/gateways fails after a new plan")
        self._expect(len(self._held_by(NEW_HOST)) > GROWN_TURBINES - TURBINES, "no replica moved")
        for turbine in range(TURBINES, GROWN_TURBINES):
            status = self._order(turbine, {"power_limit_w": 100_000 + turbine})["status"]
            self._expect(status == 200, f"new turbine {turbine} answers {status}")

    def retire_a_dead_host(self):
        self._lose(0, FIRST_SPARE)
        with self._at_no_cost("retire a host"):
            self._succeed("retire", "--host", 0, *self._reload)
        self._expect(not self._held_by(0, FIRST_SPARE), "a retired host's places have not moved")

    def retire_a_turbine(self):
        with self._at_no_cost("retire a turbine"):
            stop = {"status": NO_ANSWER, "text": "", "sent": time.monotonic()}
            self._succeed("retire", "--turbine", PARKED, *self._reload)
        self._note(PARKED, {"run": False})["attempts"].append(stop | {"got": time.monotonic()})
        status = self._order(PARKED, {"run": True})["status"]
        self._expect(status == 409, f"a retired turbine answers an order with {status}")
        self._expect(self._rows()[PARKED]["state"] == "retired", "it is not shown as retired")
