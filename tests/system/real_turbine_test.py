#!/usr/bin/env python3
"""tidal-turbine drives two PLCs, as one station on two networks. Each PLC is a process of its own,
with a rotor behind it (tests/turbine/rotor_plc.py). The steps follow docs/turbine-interface.md."""

import argparse
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable, Sequence

from harness.launcher import (
    PLANT, ROOT, Site, eventually, paused, send_signal, wait_until, wait_until_dead,
)
from harness.proof_test import begin_proof_test, follow_proof_test, pass_proof_test
from harness.stalls import StallDetector

# The cycle is long and the sensors' rules are patient, because a test machine may stall. The ebb is
# too weak to overspeed even an unloaded rotor, and the blades are quick, so that a start is short.
CYCLE_US, EBB_M_S, PITCH_RATE_DEG_S, WAIT_S = 50_000, -1.1, 45, 60
PATIENT = "stale_after_ms = {}\nstuck_after_ms = 0\n"
STALLS = "watchdog", "no_majority"  # the stops that a stall can cause
FAULTS, HEARTBEAT, IS_ALONE, BRAKED_AT_SPEED = 7, 103, 200, 201
SPEED, SWITCH, UNPLUGGED = 1, 10, 202


def sections_in(advice: str) -> list[str]:
    return re.findall(r"(?m)^(?:\[\[|\w+ = ).*\n", advice)


def registers_for(step: str) -> list[str]:
    """What to tell a PLC, so that it does as a step of the proof test asks."""
    unplugged = {"Unplug rotor_speed": 1, "Unplug second_speed": 2}.get(step, 0)
    is_closed = step != "Trip overspeed_switch"
    return [f"set holding {UNPLUGGED} {unplugged}", f"set holding {SWITCH} {is_closed:d}"]


class Device:
    def __init__(self) -> None:
        program = [sys.executable, "-B", str(ROOT / "tests/turbine/rotor_plc.py")]
        self.process: Any = subprocess.Popen(
            [*program, str(EBB_M_S), str(PITCH_RATE_DEG_S)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
        )
        self.port = int(self.process.stdout.readline())
        self.turn = threading.Lock()

    def ask(self, line: str) -> str:
        with self.turn:
            print(line, file=self.process.stdin, flush=True)
            return self.process.stdout.readline().strip()

    def do_for_proof_test(self, step: str) -> None:
        for line in registers_for(step):
            self.ask(line)

    def register(self, address: int) -> int:
        return int(self.ask(f"get holding {address} 1"))

    def map(self, stale_after_ms: int) -> str:
        """A call to a dead device never ends within this test."""
        text = (ROOT / "examples/driver/modbus.toml").read_text()
        text = text.replace("port = 502", f"port = {self.port}\ntimeout_ms = 60000")
        text = text.replace("[[input]]\n", "[[input]]\n" + PATIENT.format(stale_after_ms))
        text = text.replace("[[fault]]\n", "[[fault]]\nstale_after_ms = 60000\n")
        text = re.sub(r"(?m)^\[(second|over).*\n", r"\g<0>stale_after_ms = 60000\n", text)
        return text + f"pitch_rate_deg_s = {PITCH_RATE_DEG_S}\n"


def pass_proof_tests(site: Site, devices: Sequence[Device]) -> None:
    def of_one(turbine: int) -> None:
        pass_proof_test(site, turbine, devices[turbine].do_for_proof_test)

    with ThreadPoolExecutor(len(devices)) as people:
        list(people.map(of_one, range(len(devices))))


class RealSite(Site):
    def __init__(
        self, tidal: Path, folder: Path, turbines: int, cycle_us: int, one_group: bool = False
    ) -> None:
        super().__init__(
            tidal, folder, turbines, hosts=3, gateways=1, turbines_per_station=turbines,
            subnets=("127.198", "127.199"), turbines_per_controller=turbines if one_group else 1,
        )
        self.devices = [Device() for _ in range(turbines)]
        self.stall_stops: list[tuple[int, dict[str, Any]]] = []
        old = text = (self.site / "array.toml").read_text()
        keys = {"cycle_us": cycle_us, "ride_through_ms": 1000, "pitch_rate_deg_s": PITCH_RATE_DEG_S}
        for key, value in keys.items():
            text = re.sub(rf"(?m)^{key} = \d+", f"{key} = {value}", text)
        self.edit_config(old, text.replace("\n[[plant]]\n", "\n[[plant]]\nreal = true\n"))
        (self.site / "maps").mkdir()
        for turbine, device in enumerate(self.devices):
            (self.site / f"maps/{turbine}.toml").write_text(device.map(stale_after_ms=60_000))

    def declare_signals(self) -> list[str]:
        """Adds the lines that `tidal init` asks for to the config, and returns them."""
        refusal = subprocess.run([self.tidal, "init", self.site], capture_output=True, text=True)
        sections = sections_in(refusal.stderr)
        assert refusal.returncode == 2 and sections, refusal
        with (self.site / "array.toml").open("a") as config:
            config.writelines(sections)
        self.edit_config()
        return sections

    def status(self, turbine: int) -> dict[str, Any]:
        return self.ask("status", "--turbine", turbine)[1] or {}

    def stop_of(self, turbine: int) -> dict[str, Any]:
        return self.status(turbine).get("stop") or {}

    def leaders_of(self, turbine: int) -> list[tuple[str, int, int]]:
        replicas = self.status(turbine).get("replicas", [])
        leaders = [it["replica"] for it in replicas if it.get("role") == "leading"]
        return [("turbine", turbine, leader) for leader in leaders]

    def wait_for(self, what: str, condition: Callable[[], Any]) -> None:
        seen = wait_until(condition, WAIT_S, 0.05)
        assert seen, f"Not seen: {what}.\n{self.status(0)}\n{self.status(1)}\n{self.log(PLANT)}"

    def wait_for_stop(self, turbine: int, *causes: str) -> None:
        self.wait_for(causes[0], lambda: self.stop_of(turbine).get("cause") in causes)

    def wait_for_service(
        self, turbine: int, restarting: str = "", until: Callable[[], bool] = lambda: True
    ) -> None:
        """Until the device has had ten more demands, the turbine generates in a later cycle, and
        `until` holds. A stop that a stall of this machine can cause is restarted, and no other but
        `restarting`. The former are noted in `stall_stops`."""
        device, beats, first = self.devices[turbine], set(), self.status(turbine).get("cycle", 0)

        def is_served() -> bool:
            status = self.status(turbine)
            if (status.get("stop") or {}).get("cause") in (restarting, *STALLS):
                self.ask("restart", "--turbine", turbine)
                if status["stop"]["cause"] in STALLS:
                    self.stall_stops.append((turbine, status["stop"]))
            if not device.register(IS_ALONE):
                beats.add(device.register(HEARTBEAT))
            is_whole = status.get("condition") == "commanded" and status["whole_replicas"] == 3
            is_new = len(beats) > 10 and status.get("cycle", 0) > first + 10
            return is_whole and is_new and status["power_w"] > 0 and until()

        self.wait_for(f"service of turbine {turbine}", is_served)


def a_map_with_signals_that_the_site_lacks_is_refused_with_the_remedy(site: RealSite) -> None:
    site.deploy(PLANT)
    shutil.copytree(site.site / "maps", site.home(PLANT) / "maps")  # as `tidal init` would not
    site.launch(PLANT)
    assert site.services.pop(PLANT).wait(WAIT_S) == 2
    log = site.log(PLANT)
    assert "maps/0.toml" in log and sections_in(log) == site.declare_signals(), log


def demand_that_a_restart_leaves_it_untested(site: RealSite, turbine: int) -> None:
    site.wait_for_stop(turbine, "untested")
    # The stop shows before the unit decides cycles, and until then a restart is refused.
    site.wait_for("a whole unit", lambda: site.status(turbine).get("whole_replicas") == 3)
    first = site.stop_of(turbine)
    assert "tidal-turbine test" in first["reason"], first
    site.ask("restart", "--turbine", turbine)
    site.wait_for("a new stop", lambda: site.stop_of(turbine).get("since", 0) > first["since"])
    assert site.stop_of(turbine)["cause"] == "untested"


def no_restart_moves_an_untested_turbine(site: RealSite) -> None:
    site.start()
    for turbine, device in enumerate(site.devices):
        demand_that_a_restart_leaves_it_untested(site, turbine)
        assert device.register(IS_ALONE) and device.ask("get holding 100 4") == "9000 0 1 0"


def a_proof_test_ends_with_its_command_or_a_lock(site: RealSite) -> None:
    device = site.devices[0]
    site.wait_for("its replicas", lambda: site.status(0).get("whole_replicas") == 3)
    with begin_proof_test(site, 0) as command:
        site.wait_for("a turning rotor", lambda: device.register(SPEED) > 0)
        assert "another command" in follow_proof_test(site, 0, print)[1]
        with paused([command.pid]):
            site.wait_for("the PLC's own stop", lambda: device.register(IS_ALONE))
        assert command.wait(WAIT_S) == 1
    with begin_proof_test(site, 0) as command:
        site.wait_for("a turning rotor", lambda: not device.register(IS_ALONE))
        assert site.exit_status_of("lock", "--turbine", 0, "--reason", "divers") == 0
        assert "is locked" in command.communicate(timeout=WAIT_S)[0] and command.returncode == 1
    status, output = follow_proof_test(site, 0, print)
    assert status == 1 and "is locked" in output and device.register(HEARTBEAT) == 0, output
    assert site.exit_status_of("unlock", "--turbine", 0) == 0
    assert site.exit_status_of("set", "--turbine", 0, "--run") == 0


def nothing_moves_after_the_test_until_a_person_says_so(site: RealSite) -> None:
    pass_proof_tests(site, site.devices)
    for turbine, device in enumerate(site.devices):
        site.wait_for("a parked turbine", lambda: device.ask("get holding 100 3") == "9000 0 1")
        assert site.stop_of(turbine)["cause"] == "untested"


def both_generate_on_ordinary_data(site: RealSite) -> None:
    for turbine in 0, 1:
        site.wait_for_service(turbine, restarting="untested")


def leaders_die_while_a_device_is_slow_and_fails(site: RealSite) -> None:
    """It takes a stall of many cycles to latch a stop here, and the detector sees at least one."""
    device = site.devices[0]
    detector = StallDetector(follows_nodes=False)
    site.wait_for_service(0)
    site.stall_stops.clear()
    device.ask("delay 12")
    for _ in range(2):
        device.ask("next drop well well well cut well well well 4 well well well 6")
        pids = site.pids(eventually(lambda: site.leaders_of(0), "a leader")[:1])
        send_signal(pids, signal.SIGKILL)
        wait_until_dead(pids)
        site.wait_for("every failure", lambda: device.ask("pending") == "0")
        site.wait_for_service(0)
    stalled_s = sum(end - begin for begin, end in detector.long_stalls())
    assert not site.stall_stops or stalled_s >= CYCLE_US / 1e6, (site.stall_stops, stalled_s)


def new_keys_need_no_restart(site: RealSite) -> None:
    before = site.pids([PLANT])
    for _ in range(3):
        subprocess.run(site.command("keys", "rotate"), check=True, capture_output=True)
        for machine in site.addresses:
            site.deploy(machine)
            site.services[machine].send_signal(signal.SIGHUP)
        for home in map(site.home, site.addresses):
            wanted = (home / "keyring").read_bytes()
            site.wait_for("the keys", lambda: (home / "runtime/keyring").read_bytes() == wanted)
    site.wait_for_service(0)
    assert site.pids([PLANT]) == before


def a_crash_puts_no_waiting_map_in_force(site: RealSite) -> None:
    file = site.home(PLANT) / "maps/0.toml"
    in_force = file.read_text()
    file.write_text("not a map")
    pids = site.pids([PLANT])
    send_signal(pids, signal.SIGKILL)
    wait_until_dead(pids)
    for turbine in 0, 1:
        site.wait_for_service(turbine)
    file.write_text(in_force)


def a_power_failure_with_a_warning_needs_nobody(site: RealSite) -> None:
    site.services[PLANT].send_signal(signal.SIGPWR)
    assert site.services.pop(PLANT).wait(WAIT_S) == 0
    for device in site.devices:
        site.wait_for("the PLC's own stop", lambda: device.register(IS_ALONE))
    (site.home(PLANT) / "maps/1.toml").write_text(site.devices[1].map(stale_after_ms=1000))
    site.launch(PLANT)
    site.wait_for_service(0)


def a_record_holds_for_its_map_and_only_on_the_plants_disk(site: RealSite) -> None:
    data, maps = site.home(PLANT) / "data/plant-0-real", site.home(PLANT) / "maps"
    tested = (maps / "1.toml").read_text()
    site.devices[1].ask("set holding 11 1")

    def restart_with(text: str) -> None:
        site.services[PLANT].terminate()
        assert site.services.pop(PLANT).wait(WAIT_S) == 0
        (maps / "1.toml").write_text(text)
        site.launch(PLANT)
        site.wait_for_service(0)

    site.wait_for_service(1, restarting="bad_sensor")
    restart_with(tested.replace("address = 10\n", "address = 11\n"))
    site.wait_for_stop(1, "untested")

    # A copy cannot know of a test that has failed since, so it must not stand in for the disk's.
    shutil.move(data / "tested-1", maps / "1.tested")
    restart_with(tested)
    site.wait_for("its replicas", lambda: site.status(1).get("whole_replicas") == 3)
    demand_that_a_restart_leaves_it_untested(site, 1)
    shutil.move(maps / "1.tested", data / "tested-1")
    restart_with(tested)
    site.wait_for_service(1, restarting="untested")


def an_old_disk_revives_no_pass_that_a_later_test_has_cancelled(site: RealSite) -> None:
    data, old = site.home(PLANT) / "data", site.home(PLANT) / "old-data"

    def restart_after(change: Callable[[], object]) -> None:
        site.services[PLANT].terminate()
        assert site.services.pop(PLANT).wait(WAIT_S) == 0
        change()
        site.launch(PLANT)

    restart_after(lambda: shutil.copytree(data, old))
    site.wait_for_service(1)
    with begin_proof_test(site, 1) as command:
        assert any(line.startswith("Turning") for line in command.stdout or ())
        command.kill()
    restart_after(lambda: (shutil.rmtree(data), old.rename(data)))
    site.wait_for_service(0, restarting="unproven")
    demand_that_a_restart_leaves_it_untested(site, 1)
    pass_proof_test(site, 1, site.devices[1].do_for_proof_test)
    site.wait_for_service(1, restarting="untested")


def a_dead_device_stops_only_its_own_turbine(site: RealSite) -> None:
    site.wait_for_service(1, restarting="bad_sensor")  # its map is no longer patient
    with paused([site.devices[1].process.pid]):
        site.wait_for_stop(1, "bad_sensor")
        site.wait_for("the reason", lambda: "turbine 1 must stop: flow is stale" in site.log(PLANT))
        site.wait_for_service(0)
    site.wait_for_service(1, restarting="bad_sensor")


def a_leak_shows_though_a_sensor_had_stopped_the_turbine(site: RealSite) -> None:
    with paused([site.devices[1].process.pid]):
        site.wait_for_stop(1, "bad_sensor")
    site.devices[1].ask(f"set holding {FAULTS} 8")
    site.wait_for("the leak", lambda: site.status(1).get("faults") == ["leak"])
    site.wait_for("its entry", lambda: "turbine 1 reports leak" in site.log(PLANT))
    site.devices[1].ask(f"set holding {FAULTS} 0")
    site.wait_for("its end", lambda: "faults" not in site.status(1))
    site.wait_for_service(1, restarting="bad_sensor")


def one_turbine_gains_a_signal_while_the_other_of_its_station_runs(site: RealSite) -> None:
    signal_keys = 'name = "bearing"\nunit = "degC"\nmin = -5\nmax = 120\n'
    register = 'address = 12\ntype = "int16"\n'
    site.devices[1].ask("set holding 12 40")
    new_map = site.devices[1].map(stale_after_ms=1000) + "[[input]]\n" + signal_keys + register
    (site.site / "maps/1.toml").write_text(new_map + PATIENT.format(60_000))
    with (site.site / "array.toml").open("a") as config:
        config.write('[[type]]\nname = "warmer"\nlike = "default"\nturbines = [1]\n')
        config.write("[[type.input]]\n" + signal_keys)
    site.edit_config()
    site.wait_for_service(0)
    site.stall_stops.clear()
    detector, before = StallDetector(follows_nodes=False), site.pids([PLANT])
    for machine in site.addresses:
        site.deploy(machine)
        site.services[machine].send_signal(signal.SIGHUP)
    site.wait_for("its signal", lambda: "bearing" in str(site.status(1).get("inputs")))
    site.wait_for("its replicas", lambda: site.status(1).get("whole_replicas") == 3)
    site.wait_for_stop(1, "untested", *STALLS)
    pass_proof_test(site, 1, site.devices[1].do_for_proof_test)
    site.wait_for_service(1, restarting="untested")
    site.wait_for_service(0)
    stalled_s = sum(end - begin for begin, end in detector.long_stalls())
    assert all(turbine == 1 for turbine, _ in site.stall_stops) or stalled_s >= CYCLE_US / 1e6
    assert site.pids([PLANT]) == before and "bearing" not in str(site.status(0))


def a_turbine_whose_device_died_at_speed_is_retired(site: RealSite) -> None:
    retire = site.command("retire", "--turbine", 1, "--reload", site.reload_command)
    with paused([site.devices[1].process.pid]):
        site.wait_for_stop(1, "bad_sensor")
        done = subprocess.run(retire, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert done.returncode == 0 and "no good speed" in " ".join(done.stdout.split()), done


def a_leak_is_named_and_its_stop_recorded(site: RealSite) -> None:
    site.devices[0].ask(f"set holding {FAULTS} 8")
    site.wait_for_stop(0, "turbine_fault")
    site.wait_for("its name", lambda: "leak" in str(site.stop_of(0)))
    export = site.command("stops", "--export", f"0-{site.stop_of(0)['since']}")

    def cycles_recorded() -> int:
        return subprocess.run(export, capture_output=True).stdout.count(b"\n") - 1

    site.wait_for("the recording", lambda: cycles_recorded() >= 20)


def the_plcs_stop_by_themselves_when_the_station_dies(site: RealSite) -> None:
    site.kill(PLANT)
    for device in site.devices:
        site.wait_for("the PLC's own stop", lambda: device.register(IS_ALONE))
        assert device.register(BRAKED_AT_SPEED) == 0


STEPS = [
    a_map_with_signals_that_the_site_lacks_is_refused_with_the_remedy,
    no_restart_moves_an_untested_turbine,
    a_proof_test_ends_with_its_command_or_a_lock,
    nothing_moves_after_the_test_until_a_person_says_so,
    both_generate_on_ordinary_data,
    leaders_die_while_a_device_is_slow_and_fails,
    new_keys_need_no_restart,
    a_crash_puts_no_waiting_map_in_force,
    a_power_failure_with_a_warning_needs_nobody,
    a_record_holds_for_its_map_and_only_on_the_plants_disk,
    an_old_disk_revives_no_pass_that_a_later_test_has_cancelled,
    a_dead_device_stops_only_its_own_turbine,
    a_leak_shows_though_a_sensor_had_stopped_the_turbine,
    one_turbine_gains_a_signal_while_the_other_of_its_station_runs,
    a_leak_is_named_and_its_stop_recorded,
    a_turbine_whose_device_died_at_speed_is_retired,
    the_plcs_stop_by_themselves_when_the_station_dies,
]


def run_steps(
    description: str, steps: Sequence[Callable[[RealSite], None]], turbines: int, cycle_us: int
) -> None:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--tidal", type=Path, default=ROOT / "build/tidal")
    parser.add_argument("--one-group", action="store_true", help="the turbines share controllers")
    flags = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the site is always stopped
    with tempfile.TemporaryDirectory() as folder:
        site = RealSite(flags.tidal.resolve(), Path(folder), turbines, cycle_us, flags.one_group)
        try:
            for step in steps:
                print(step.__name__.replace("_", " "), flush=True)
                step(site)
        finally:
            site.kill(*site.services)


if __name__ == "__main__":
    run_steps(__doc__, STEPS, turbines=2, cycle_us=CYCLE_US)
