#!/usr/bin/env python3
"""Runs the promise check's audit on a site with a DISCON library, or with real turbines, or both.

    promises_with.py --library build/libexample-discon.so examples/discon/settings.txt --seed 7
    promises_with.py --plcs --turbines 8 --hosts 4 --seed 7

Each adds checks of its own. Other flags are those of promises_test.py, but the mix `service`
switches laws, and so does not go with a library.
"""

import argparse
import asyncio
import re
import shutil
import subprocess
import sys
import threading
import time
from itertools import pairwise
from pathlib import Path
from typing import Any, Iterator

import promises_test
from harness.async_site import AsyncSite, CannotSetUp, need, now
from harness.audit import enter_own_network
from harness.launcher import PLANT, ROOT, eventually
from judge.promise_forgeries import FORGERIES, rows
from judge.promises import KILLS, STALE_S, check, locked_spans, unless
from judge.timeline import Run
from real_turbine_test import BRAKED_AT_SPEED, Device, pass_proof_tests

LAW = "mine"
PITCH = 2  # its holding register
FEATHERED = 9000  # what that then reads
DEVICE_STOPS = "bad_sensor", "turbine_fault", "untested"
record_run = promises_test.record_run


class SiteWith(AsyncSite):
    library: list[Path] = []
    first_meters: list[dict[str, Any]] = []
    has_plcs = False
    hard_brakings: dict[int, int] = {}
    devices: list[Device] = []
    watcher: threading.Thread | None = None
    pitches: list[tuple[int, float, int]] = []  # (turbine, when, its blades' pitch by its PLC)

    def data_folder(self, node: Any) -> Path:
        folder = super().data_folder(node)
        is_real = self.has_plcs and node == PLANT
        return folder.with_name(f"{folder.name}-real") if is_real else folder

    async def up(self) -> "SiteWith":
        if self.has_plcs:
            self._connect_plcs()
            SiteWith.watcher = threading.Thread(target=self._watch_plcs, daemon=True)
            SiteWith.watcher.start()
        if self.library:
            file, settings = self.library
            self.run_tidal("law", "install", LAW, file, "--input", settings, "--dir", self.site)
            for machine in self.addresses:
                shutil.copytree(self.site / "laws", self.home(machine) / "laws", dirs_exist_ok=True)
        await super().up()
        if self.has_plcs:
            await asyncio.sleep(2)  # so that blades which turn in unasked have time to show it
            self._pass_proof_tests()
            await need(self._is_commissioned, "the turbines' first restart")
            # The judge of P15 does not know that a real turbine's first start is `untested`.
            self.calls[:] = [call for call in self.calls if call["path"] != "/status"]
        if self.library:
            self._roll_out()
        return self

    def _pass_proof_tests(self) -> None:
        """The blades turn in for the test, and no judge is to hold that against a stop."""
        before = len(self.pitches)
        pass_proof_tests(self, self.devices)
        del self.pitches[before:]

    async def _is_commissioned(self) -> bool:
        await self.call(0, "/restart", {"turbines": [*range(self.turbines)]}, request=-now())
        await asyncio.sleep(STALE_S)
        shown = await self.rows()
        return bool(shown) and all(row["condition"] == "commanded" for row in shown)

    def _roll_out(self) -> None:
        """The turbines generate meanwhile, and the clients read the meters only afterwards."""
        self.first_meters.append({"joules": eventually(self.meters, "meters")[1], "at": now()})
        if self.exit_status_of("law", "rollout", LAW, "--all"):
            raise CannotSetUp((self.folder / "commands.log").read_text())

    def _connect_plcs(self) -> None:
        self.devices += [Device() for _ in range(self.turbines)]
        (maps := self.site / "maps").mkdir()
        example = (ROOT / "examples/driver/modbus.toml").read_text()
        for turbine, device in enumerate(self.devices):
            text = example.replace("port = 502", f"port = {device.port}")
            (maps / f"{turbine}.toml").write_text(text)
        config = self.site / "array.toml"
        words = [self.tidal.with_name("tidal-turbine"), "check", maps / "0.toml"]
        advice = subprocess.run([*words, "--config", config], capture_output=True, text=True)
        with config.open("a") as file:
            file.writelines(re.findall(r"(?m)^(?:\[\[|\w+ = ).*\n", advice.stdout + advice.stderr))
        self.edit_config("\n[[plant]]\n", "\n[[plant]]\nreal = true\n")
        for machine in self.addresses:
            self.deploy(machine)

    def _watch_plcs(self) -> None:
        while True:
            for turbine, device in enumerate(self.devices):
                pitch = device.register(PITCH)
                self.pitches.append((turbine, now(), pitch))
                self.hard_brakings[turbine] = device.register(BRAKED_AT_SPEED)
            time.sleep(0.05)


class RunWithOwnStops(Run):
    """The stops that a turbine makes for its device are in events.csv, and not in commands.csv."""

    def __init__(self, record: dict[str, Any], folder: Path) -> None:
        super().__init__(record, folder)
        for log in (log for turbine in self.all for log in turbine.logs):
            log.stops += [cycle for cycle, _, event in log.events if event in DEVICE_STOPS]


def record_more(flags: argparse.Namespace, folder: Path) -> dict[str, Any]:
    record = record_run(flags, folder)
    if SiteWith.watcher and not SiteWith.watcher.is_alive():
        raise CannotSetUp("the PLCs were not watched to the end")
    record["meters"][:0] = SiteWith.first_meters
    return record | {"pitches": [*SiteWith.pitches], "hard_brakings": {**SiteWith.hard_brakings}}


def the_library_stays_and_never_fails(run: Any, turbine: Any) -> Iterator[Any]:
    """A unit with old disks may show another law, but only while it is held. A library's state is
    lost only in a cold start, for which two replicas at least must have been killed."""
    for call, row in turbine.readings:
        is_witnessed = not any(begin < call["got"] for begin, _ in run.ledger_losses)
        is_kept = is_witnessed or turbine.is_comparable(run.begin, call["got"])
        if "law" in row and call["sent"] > run.begin and is_kept:
            is_wrong = row["law"] != LAW and row["state"] in ("starting", "generating")
            killed = sum(bool(run.hit(turbine.number, 0, call["got"], KILLS, n)) for n in range(3))
            is_sound = row.get("law_fault") in (None, "state_lost" if killed >= 2 else None)
            yield unless(not is_wrong and is_sound, call["sent"], lambda: str(row))


def nothing_moves_until_the_first_restart(run: Any, turbine: Any) -> Iterator[Any]:
    restarted = min(order.sent for order in turbine.orders if order.path == "/restart")
    for number, at, pitch in run.pitches:
        if number == turbine.number and at < restarted:
            yield unless(pitch == FEATHERED, at, f"its blades are at {pitch}")


def locked_blades_never_turn_in(run: Any, turbine: Any) -> Iterator[Any]:
    own = [(at, pitch) for number, at, pitch in run.pitches if number == turbine.number]
    for lock, end in locked_spans(run, turbine):
        for (since, old), (at, new) in pairwise(own):
            if lock.acked + STALE_S < since and at < end:
                yield unless(new >= old, at, lambda: f"from {old} to {new} under {lock}")


def no_rotor_is_braked_at_speed(run: Any, turbine: Any) -> Iterator[Any]:
    scans = run.hard_brakings[str(turbine.number)]
    yield unless(not scans, run.begin, f"it was, in {scans} scans")


def another_law(run: Any) -> list[Any]:
    return [(row, "law", "other") for row in rows(run, lambda row: row["state"] == "generating")]


def blades_that_keep_turning_in(run: Any) -> list[Any]:
    return [(vars(run), "pitches", [(number, at, -at) for number, at, _ in run.pitches])]


def a_hard_braking(run: Any) -> list[Any]:
    return [(run.hard_brakings, "0", 1)]


def add_check(promise: str, function: Any, forgeries: Any) -> None:
    check(promise)(function)
    FORGERIES[function.__name__] = forgeries


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--library", nargs=2, type=Path, default=[], metavar=("FILE", "INPUT"))
    parser.add_argument("--plcs", action="store_true", help="tidal-turbine drives mock PLCs")
    flags, sys.argv[1:] = parser.parse_known_args()
    # The audit would start itself again in its namespaces, without the flags that were taken here.
    audits_words, sys.argv = sys.argv, sys.orig_argv[1:]
    if not enter_own_network(with_own_processes=True):
        sys.exit("It needs iproute2, and the right to make namespaces.")
    sys.argv, promises_test.enter_own_network = audits_words, lambda **_: True
    SiteWith.library, SiteWith.has_plcs = flags.library, flags.plcs
    if flags.library:
        add_check("D2", the_library_stays_and_never_fails, another_law)
    if flags.plcs:
        promises_test.Run = RunWithOwnStops
        add_check("R1", nothing_moves_until_the_first_restart, blades_that_keep_turning_in)
        add_check("R2", locked_blades_never_turn_in, blades_that_keep_turning_in)
        add_check("R2", no_rotor_is_braked_at_speed, a_hard_braking)
    promises_test.AsyncSite = SiteWith
    promises_test.record_run = record_more
    promises_test.main()


if __name__ == "__main__":
    main()
