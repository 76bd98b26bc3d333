#!/usr/bin/env python3
"""A real unit controls examples/turbine, which takes the place of the simulated plant. The steps are
judged by that turbine's log and by the gateway's status."""

import argparse
import json
import re
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from harness.launcher import GATEWAYS, LONG_WAIT_S, ROOT, Site, paused, send_signal, wait_until

EXAMPLE = ROOT / "examples/turbine"
ALTERED = f"""
import sys
sys.path.insert(0, {str(EXAMPLE)!r})
import fence, turbine
{{}}
turbine.main()
"""
WITHOUT_WHAT_DEPUTIES_NEED = """
fence.Fence._choose_deputy = lambda _: None
"""
ALL_BUT_ONE_VOTE_IS_LATE_IN_ODD_CYCLES = """
offer = fence.Fence.offer
fence.Fence.offer = lambda it, *vote: (it.command and it.cycle % 2 and it.ballots) or offer(it, *vote)
"""
HOSTS, SPARE = [("host", number) for number in range(3)], ("host", 3)
CYCLE_MS = 50  # so that a test machine's stalls are shorter than the watchdog's four cycles
UNPROVEN = 6  # a stop's cause
STARTING = 1  # a mode of the control law


class ExampleSite(Site):
    """One turbine, three hosts and one gateway, with all default timing scaled to CYCLE_MS."""

    def __init__(self, tidal, folder, horizon, spares):
        super().__init__(tidal, folder, turbines=1, hosts=3, spares=spares, gateways=1)
        self.horizon, self.turbine = horizon, None
        old = (self.site / "array.toml").read_text()
        text = re.sub(r"(?<=_us = )\d+", lambda us: str(int(us[0]) * CYCLE_MS // 10), old)
        text = re.sub(r"(?m)^(horizon_cycles|ride_through_ms) = .*\n", "", text)
        if spares:
            text = "spare_after_s = 3\n" + re.sub(r"(?m)^spare_after_s = .*\n", "", text)
        settings = f"horizon_cycles = {horizon}\nride_through_ms = 1000\n"
        self.edit_config(old, text.replace("[timing]\n", "[timing]\n" + settings))
        command = [tidal, "keys", "turbine", "--site", self.site, "--turbine", "0"]
        (folder / "node.json").write_bytes(subprocess.check_output(command))
        for machine in self.addresses:
            self.deploy(machine)

    def succeed(self, *words):
        status, answer = self.ask(*words)
        assert status == 0, f"`tidal {words[0]}` exits {status}: {answer}"
        return answer

    def operate(self, *words):
        return self.succeed(*words, "--turbine", 0)

    def start_hosts(self, *numbers):
        for number in numbers:
            self.launch(("host", number))

    def start_turbine(self, alteration=None):
        program = ["-c", ALTERED.format(alteration)] if alteration else [EXAMPLE / "turbine.py"]
        with (self.folder / "turbine.log").open("a") as log:
            command = [sys.executable, *program, "node.json", "memory.json"]
            self.turbine = subprocess.Popen(command, cwd=self.folder, stdout=log)

    def kill_turbine(self):
        self.turbine.kill()
        self.turbine.wait()

    def signal_controllers(self, number):
        send_signal(self.processes_of(*HOSTS)[len(HOSTS) :], number)

    def logged(self, event, after_cycle=0):
        complete_lines = (self.folder / "turbine.log").read_text().split("\n")[:-1]
        return [
            entry
            for entry in map(json.loads, complete_lines)
            if entry["event"] == event and entry["cycle"] > after_cycle
        ]

    def cycle(self):
        return self.logged("opened")[-1]["cycle"]

    def leading_replica(self):
        return self.logged("accepted")[-1]["epoch"] % len(HOSTS)

    def stops(self):
        """But for those that follow each kill of the turbine."""
        return [entry for entry in self.logged("latched") if entry["cause"] != UNPROVEN]

    def restart_unproven(self, killed_in):
        self.wait_for("a stop", lambda: self.logged("latched", killed_in))
        since = self.logged("latched", killed_in)[0]["cycle"]
        self.wait_for_status(stop={"since": since, "cause": "unproven"})
        assert not self.logged("accepted", killed_in)
        self.succeed("restart", "--unproven")

    def latched_since(self):
        return self.stops()[-1]["cycle"]

    def wait_for(self, what, condition):
        assert wait_until(
            condition, LONG_WAIT_S, 0.1
        ), f"Not seen: {what}. {self.operate('status')}"

    def wait_for_status(self, **wanted):
        def is_shown():
            status = self.operate("status")
            status.get("stop", {}).pop("advice", None)  # which is worded for people
            return wanted.items() <= status.items()

        self.wait_for(wanted, is_shown)

    def wait_for_commands(self, after_cycle, count=1, **wanted):
        def are_there():
            commands = self.logged("accepted", after_cycle)
            return sum(wanted.items() <= command.items() for command in commands) >= count

        self.wait_for(f"{count} commands {wanted}", are_there)


def it_is_commanded(site):
    site.launch(GATEWAYS[0])
    site.start_hosts(0, 1, 2)
    site.start_turbine()
    site.wait_for_commands(0, count=20)
    site.wait_for_status(condition="commanded", whole_replicas=3, flow_mm_s=2500)


def the_doctor_misses_it_only_if_its_unit_does(site):
    def peers():
        config = site.home(site.hosts[0]) / "array.toml"
        words = [site.tidal, "doctor", "--config", config, "--for", "2s", "--json"]
        return json.loads(subprocess.run(words, capture_output=True).stdout)["findings"]["peers"]

    site.wait_for("a doctor that misses no peer", lambda: "remedy" not in peers())
    with paused([site.turbine.pid]):
        site.wait_for("a doctor that misses it", lambda: "plant 0" in peers().get("remedy", ""))


def a_setpoint_reaches_it(site):
    site.operate("set", "--stop")
    site.wait_for_commands(0, revision=1, pitch_mdeg=90_000, brake=True)
    site.operate("set", "--run")
    site.wait_for_commands(0, revision=2, mode=STARTING, brake=False)


def it_survives_its_leaders_death(site):
    replica = site.leading_replica()
    host = site.operate("status")["replicas"][replica]["host"]
    site.kill(HOSTS[host])
    site.wait_for_commands(site.cycle(), count=20)
    assert site.leading_replica() != replica
    assert not site.stops()
    site.start_hosts(host)
    site.wait_for_status(condition="commanded", whole_replicas=3)


def it_restarts_and_runs_with_or_without_deputies(site):
    site.kill_turbine()
    last_cycle = site.cycle()
    site.start_turbine(
        ALL_BUT_ONE_VOTE_IS_LATE_IN_ODD_CYCLES if site.horizon else WITHOUT_WHAT_DEPUTIES_NEED
    )
    site.restart_unproven(last_cycle)
    site.wait_for_commands(last_cycle, count=10, from_deputy=site.horizon > 0)
    assert site.logged("accepted", last_cycle)[0]["epoch"] >= 10 * last_cycle
    if site.horizon:  # Only three pairs in a row can release the stops that follow.
        site.kill_turbine()
        last_cycle = site.cycle()
        site.start_turbine()
        site.restart_unproven(last_cycle)
        site.wait_for_commands(last_cycle, count=10, from_deputy=False)


def it_runs_by_itself_after_a_warning(site):
    site.turbine.send_signal(signal.SIGPWR)
    assert site.turbine.wait() == 0
    last_cycle = site.cycle()
    site.start_turbine()
    site.wait_for_commands(last_cycle, count=10)


def it_rides_through_a_pause_of_every_controller(site):
    assert not site.stops()
    last_release = site.logged("accepted")[-1]["released_stop"]
    site.signal_controllers(signal.SIGSTOP)
    site.wait_for("a stop", lambda: site.stops())
    site.signal_controllers(signal.SIGCONT)
    site.wait_for_commands(site.latched_since(), count=10, released_stop=last_release)
    site.wait_for_status(condition="commanded", whole_replicas=3)


def losing_two_replicas_latches_a_stop(site):
    assert len(site.stops()) == 1
    site.kill(HOSTS[0], HOSTS[1])
    site.wait_for("a stop that needs a person", lambda: site.logged("unrecoverable"))
    site.wait_for_status(stop={"since": site.latched_since(), "cause": "no_majority"})


def the_stop_outlives_a_restart_of_everything(site):
    """No clock is left running, so only the turbine's memory keeps cycles from repeating."""
    site.kill_turbine()
    site.kill(HOSTS[2])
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


def it_keeps_a_lock_across_a_restart(site):
    def holders():
        return [len(entry["holders"]) for entry in site.logged("locks")]

    site.operate("lock", "--reason", "divers")
    site.wait_for("the lock", lambda: holders() == [1])
    file = site.folder / "memory.json"
    site.wait_for("the lock on its disk", lambda: json.loads(file.read_text())["locks"][1])
    site.kill_turbine()
    last_cycle = site.cycle()
    site.start_turbine()
    site.wait_for("a stop", lambda: site.logged("latched", last_cycle))
    site.wait_for_status(condition="stopped", whole_replicas=3)
    assert [lock["confirmed"] for lock in site.operate("status")["locks"]] == [True]
    site.operate("unlock")
    site.wait_for("the unlock, and no second lock", lambda: holders() == [1, 0])
    site.restart_unproven(last_cycle)
    site.wait_for_commands(last_cycle, count=10)
    site.wait_for_status(condition="commanded")


def its_replicas_come_over_to_a_saved_cycle_far_ahead(site):
    site.kill_turbine()
    far = site.cycle() + 100_000
    file = site.folder / "memory.json"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"cycle": far, "ceiling": far + 200}))
    site.start_turbine()
    site.restart_unproven(far)
    site.wait_for_commands(far, count=10)


def no_cycle_was_opened_or_commanded_twice(site):
    for event in ("opened", "accepted"):
        cycles = [entry["cycle"] for entry in site.logged(event)]
        assert cycles == sorted(set(cycles)), f"a cycle was {event} twice, or out of order"
        print(f"  {len(cycles)} cycles {event}")


def replica_hosts(site):
    return [replica["host"] for replica in site.operate("status")["replicas"]]


def wait_for_hosts(site, hosts):
    def has_followed():
        moves = site.logged("assigned")
        return moves and sorted(moves[-1]["hosts"]) == hosts

    site.wait_for(f"a move to hosts {hosts}", has_followed)
    site.wait_for_status(condition="commanded", whole_replicas=3)
    assert replica_hosts(site) == site.logged("assigned")[-1]["hosts"]


def is_commanded_without(site, host):
    """Without this host, every majority needs both of the others."""
    site.kill(HOSTS[host])
    site.wait_for_commands(site.cycle() + 2, count=20, from_deputy=False)
    site.start_hosts(host)
    site.wait_for_status(condition="commanded", whole_replicas=3)


def it_follows_a_replica_to_the_spare(site):
    site.launch(SPARE)
    site.kill(HOSTS[0])
    wait_for_hosts(site, [1, 2, SPARE[1]])


def it_ignores_the_old_host_when_that_returns(site):
    site.start_hosts(0)

    def is_back():
        return not site.succeed("hosts")["hosts"][0]["lost"]

    site.wait_for("host 0 to report again", is_back)
    is_commanded_without(site, 1)
    assert len(site.logged("assigned")) == 1


def it_remembers_the_move_across_a_restart(site):
    site.kill_turbine()
    saved = json.loads((site.folder / "memory.json").read_text())["assignment"]
    assert saved[1] == replica_hosts(site)
    last_cycle = site.cycle()
    site.start_turbine()
    site.restart_unproven(last_cycle)
    site.wait_for_commands(last_cycle, count=10)
    site.wait_for_status(condition="commanded", whole_replicas=3)


def it_follows_the_replica_back(site):
    site.succeed("hand-back", "--host", 0)
    wait_for_hosts(site, [0, 1, 2])
    site.kill(SPARE)
    is_commanded_without(site, 2)
    assert not site.stops()


STEPS = {
    "faults": [
        a_setpoint_reaches_it,
        it_survives_its_leaders_death,
        it_restarts_and_runs_with_or_without_deputies,
        it_runs_by_itself_after_a_warning,
        it_rides_through_a_pause_of_every_controller,
        losing_two_replicas_latches_a_stop,
        the_stop_outlives_a_restart_of_everything,
        an_operators_restart_lifts_the_stop,
        it_keeps_a_lock_across_a_restart,
        its_replicas_come_over_to_a_saved_cycle_far_ahead,
    ],
    "spare": [
        it_follows_a_replica_to_the_spare,
        it_ignores_the_old_host_when_that_returns,
        it_remembers_the_move_across_a_restart,
        it_follows_the_replica_back,
    ],
    "doctor": [the_doctor_misses_it_only_if_its_unit_does],
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("steps", choices=STEPS)
    parser.add_argument("--tidal", type=Path, default=ROOT / "build/tidal")
    parser.add_argument("--horizon", type=int, default=0)
    flags = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the site is always stopped
    with tempfile.TemporaryDirectory() as folder:
        site = ExampleSite(
            flags.tidal.resolve(), Path(folder), flags.horizon, int(flags.steps == "spare")
        )
        try:
            for step in (
                it_is_commanded,
                *STEPS[flags.steps],
                no_cycle_was_opened_or_commanded_twice,
            ):
                print(step.__name__.replace("_", " "), flush=True)
                step(site)
        finally:
            site.kill(*site.services)
            if site.turbine:
                site.kill_turbine()


if __name__ == "__main__":
    main()
