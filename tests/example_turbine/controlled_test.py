"""A real unit controls examples/turbine through faults, judged by its log and by the gateway."""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

EXAMPLE = Path(__file__).resolve().parents[2] / "examples/turbine"
ALTERED = f"""
import sys
sys.path.insert(0, {str(EXAMPLE)!r})
import fence, turbine
{{}}
turbine.main()
"""
WITHOUT_WHAT_DEPUTIES_NEED = """
turbine.REPEATED_CYCLES = 0
fence.Fence.offer_solo = lambda *_: None
"""
EVERY_MAJORITY_IS_LATE = """
offer = fence.Fence.offer_majority
fence.Fence.offer_majority = lambda *arguments: offer(*arguments[:-1], False)
"""
HOSTS = ["127.0.78.1", "127.0.78.2", "127.0.78.3"]
SPARE, GATEWAY, PLANT = "127.0.78.4", "127.0.78.8", "127.0.78.9"
PATIENCE_S = 15
STARTING = 1


class Site:
    """One turbine, three hosts and a gateway on loopback addresses, with no plant simulator."""

    def __init__(self, tidal, folder, cycle_ms, horizon, spare_after_s=None):
        self.program, self.folder, self.processes = tidal, folder, {}
        self.horizon = horizon
        machines = "--hosts", *HOSTS, "--plants", PLANT, "--gateways", GATEWAY
        if spare_after_s:
            machines += "--spares", SPARE
        self.tidal("init", "site", "--turbines", 1, *machines, "--data", folder / "data")
        config = folder / "site/array.toml"
        text = config.read_text()
        text = re.sub(r"(?<=_us = )\d+", lambda us: str(int(us[0]) * cycle_ms // 10), text)
        text = re.sub(r"(?m)^(horizon_cycles|ride_through_ms) = .*\n", "", text)
        if spare_after_s:
            text = re.sub(r"(?m)^spare_after_s = .*\n", "", text)
            text = f"spare_after_s = {spare_after_s}\n{text}"
        settings = f"horizon_cycles = {horizon}\nride_through_ms = 1000\n"
        config.write_text(text.replace("[timing]\n", "[timing]\n" + settings))
        self.tidal("init", "site")
        charter = self.tidal("keys", "turbine", "--site", "site", "--turbine", 0)
        (folder / "charter.json").write_text(charter)

    def tidal(self, *words):
        return subprocess.check_output([self.program, *map(str, words)], cwd=self.folder, text=True)

    def operate(self, *words):
        return json.loads(self.tidal(*words, "--dir", "site", "--turbine", 0, "--json"))

    def start(self, name, *words):
        with (self.folder / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                words, cwd=self.folder, stdout=log, start_new_session=True
            )

    def start_machine(self, address, *share):
        self.start(
            address, self.program, "host", "--config", f"site/machines/{address}/array.toml", *share
        )

    def start_hosts(self, *hosts):
        for host in hosts:
            self.start_machine(HOSTS[host], "--host", str(host))

    def start_turbine(self, alteration=None):
        program = ["-c", ALTERED.format(alteration)] if alteration else [EXAMPLE / "turbine.py"]
        self.start("turbine", sys.executable, *program, "charter.json", "memory.json")

    def signal_controllers(self, number):
        """They are children of their hosts, in process groups of their own."""
        for host in HOSTS:
            for children in Path(f"/proc/{self.processes[host].pid}/task").glob("*/children"):
                for pid in children.read_text().split():
                    os.kill(int(pid), number)

    def kill(self, *names):
        for name in names:
            os.killpg(self.processes[name].pid, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).wait()

    def logged(self, event, after_cycle=0):
        whole_lines = (self.folder / "turbine.log").read_text().split("\n")[:-1]
        return [
            entry
            for entry in map(json.loads, whole_lines)
            if entry["event"] == event and entry["cycle"] > after_cycle
        ]

    def cycle(self):
        return self.logged("opened")[-1]["cycle"]

    def leading_seat(self):
        return self.logged("accepted")[-1]["epoch"] % len(HOSTS)

    def latched_since(self):
        return self.logged("latched")[-1]["cycle"]

    def wait_for(self, what, condition):
        deadline = time.monotonic() + PATIENCE_S
        while not condition():
            assert time.monotonic() < deadline, f"Not seen: {what}. {self.operate('status')}"
            time.sleep(0.1)

    def wait_for_status(self, **wanted):
        self.wait_for(wanted, lambda: wanted.items() <= self.operate("status").items())

    def wait_for_commands(self, after_cycle, count=1, **wanted):
        def are_there():
            commands = self.logged("accepted", after_cycle)
            return sum(wanted.items() <= command.items() for command in commands) >= count

        self.wait_for(f"{count} commands {wanted}", are_there)


def it_is_commanded(site):
    site.start_machine(GATEWAY, "--gateway", "0")
    site.start_hosts(0, 1, 2)
    site.start_turbine()
    site.wait_for_commands(0, count=20)
    site.wait_for_status(condition="commanded", whole_replicas=3, flow_mm_s=2500)


def a_setpoint_reaches_it(site):
    site.operate("set", "--stop")
    site.wait_for_commands(0, revision=1, pitch_mdeg=90_000, brake=True)
    site.operate("set", "--run")
    site.wait_for_commands(0, revision=2, mode=STARTING, brake=False)


def it_survives_its_leaders_death(site):
    seat = site.leading_seat()
    host = site.operate("status")["replicas"][seat]["host"]
    site.kill(HOSTS[host])
    site.wait_for_commands(site.cycle(), count=20)
    assert site.leading_seat() != seat
    assert not site.logged("latched")
    site.start_hosts(host)
    site.wait_for_status(condition="commanded", whole_replicas=3)


def it_restarts_and_runs_on_one_kind_of_command_alone(site):
    site.kill("turbine")
    last_cycle = site.cycle()
    site.start_turbine(EVERY_MAJORITY_IS_LATE if site.horizon else WITHOUT_WHAT_DEPUTIES_NEED)
    site.wait_for_commands(last_cycle, count=10, from_deputy=site.horizon > 0)
    assert site.logged("accepted", last_cycle)[0]["epoch"] >= 10 * last_cycle
    if site.horizon:  # Only a timely majority can release the stops that follow.
        site.kill("turbine")
        last_cycle = site.cycle()
        site.start_turbine()
        site.wait_for_commands(last_cycle, count=10, from_deputy=False)


def it_rides_through_a_pause_of_every_controller(site):
    assert not site.logged("latched")
    site.signal_controllers(signal.SIGSTOP)
    site.wait_for("a stop", lambda: site.logged("latched"))
    site.signal_controllers(signal.SIGCONT)
    site.wait_for_commands(site.latched_since(), count=10, released_stop=0)
    site.wait_for_status(condition="commanded", whole_replicas=3)


def losing_two_replicas_latches_a_stop(site):
    assert len(site.logged("latched")) == 1
    site.kill(HOSTS[0], HOSTS[1])
    site.wait_for("a stop that needs a person", lambda: site.logged("unrecoverable"))
    site.wait_for_status(stop={"since": site.latched_since(), "cause": "no_majority"})


def the_stop_outlives_a_restart_of_everything(site):
    """No clock is left running, so only the turbine's memory keeps cycles from repeating."""
    site.kill("turbine", HOSTS[2])
    last_cycle = site.cycle()
    site.start_hosts(0, 1, 2)
    site.start_turbine()
    site.wait_for("20 more cycles", lambda: len(site.logged("opened", last_cycle)) >= 20)
    since = site.latched_since()
    site.wait_for_status(stop={"since": since, "cause": "no_majority"}, whole_replicas=3)
    assert not site.logged("accepted", since)


def an_operators_restart_lifts_the_stop(site):
    since = site.latched_since()
    site.operate("restart")
    site.wait_for_commands(since, released_stop=since)
    site.wait_for_commands(since, count=10)
    site.wait_for_status(condition="commanded")


def its_replicas_come_over_to_a_saved_cycle_far_ahead(site):
    site.kill("turbine")
    far = site.cycle() + 100_000
    file = site.folder / "memory.json"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"cycle": far, "ceiling": far + 200}))
    site.start_turbine()
    site.wait_for_commands(far, count=10)


def no_cycle_was_opened_or_commanded_twice(site):
    for event in ("opened", "accepted"):
        cycles = [entry["cycle"] for entry in site.logged(event)]
        assert cycles == sorted(set(cycles)), f"a cycle was {event} twice, or out of order"
        print(f"  {len(cycles)} cycles {event}")


def take(site, *steps):
    try:
        for step in steps:
            print(step.__name__.replace("_", " "), flush=True)
            step(site)
    finally:
        site.kill(*site.processes)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tidal", type=Path, required=True)
    parser.add_argument("--cycle-ms", type=int, required=True, help="scales all default timing")
    parser.add_argument("--horizon", type=int, required=True)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        site = Site(arguments.tidal.resolve(), Path(folder), arguments.cycle_ms, arguments.horizon)
        take(
            site,
            it_is_commanded,
            a_setpoint_reaches_it,
            it_survives_its_leaders_death,
            it_restarts_and_runs_on_one_kind_of_command_alone,
            it_rides_through_a_pause_of_every_controller,
            losing_two_replicas_latches_a_stop,
            the_stop_outlives_a_restart_of_everything,
            an_operators_restart_lifts_the_stop,
            its_replicas_come_over_to_a_saved_cycle_far_ahead,
            no_cycle_was_opened_or_commanded_twice,
        )


if __name__ == "__main__":
    main()
