#!/usr/bin/env python3
"""Stops a whole farm by pausing all its controllers, restarts it, and times how long each gateway
takes to have every turbine's recording. It checks some of those, and counts the cycles that were
missed while they travelled."""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

TIDAL = Path(__file__).resolve().parent.parent / "build" / "tidal"


class Farm:
    def __init__(self, folder: Path, process: "subprocess.Popen[bytes]") -> None:
        wait_until(lambda: (folder / "access.json").exists() or process.poll() is not None)
        self.access = json.loads((folder / "access.json").read_text())
        self.folder = folder
        self.pid = process.pid

    def get(self, path: str, gateway: int = 0) -> Any:
        url = f"{self.access['gateways'][gateway]}/api/v1/{path}"
        headers = {"Authorization": f"Bearer {self.access['token']}"}
        with urllib.request.urlopen(urllib.request.Request(url, headers=headers)) as reply:
            return json.load(reply)

    def tidal(self, *words: str) -> str:
        command = [str(TIDAL), *words, "--dir", str(self.folder)]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    def children(self, program: str) -> list[int]:
        lists = Path(f"/proc/{self.pid}/task").glob("*/children")
        pids = [int(pid) for each in lists for pid in each.read_text().split()]
        return [pid for pid in pids if Path(f"/proc/{pid}/exe").readlink().name == program]

    def cpu_s(self, program: str) -> float:
        stats = [Path(f"/proc/{pid}/stat").read_text() for pid in self.children(program)]
        ticks = sum(int(field) for stat in stats for field in stat.split(")")[-1].split()[11:13])
        return ticks / os.sysconf("SC_CLK_TCK")

    def memory_mb(self, program: str) -> float:
        sizes = [Path(f"/proc/{pid}/statm").read_text() for pid in self.children(program)]
        return sum(int(each.split()[1]) for each in sizes) * os.sysconf("SC_PAGESIZE") / 1e6

    def disk_mb(self, pattern: str) -> float:
        return sum(file.stat().st_size for file in self.folder.rglob(pattern)) / 1e6


@contextmanager
def running_farm(turbines: int, group: str) -> Iterator[Farm]:
    with tempfile.TemporaryDirectory() as name:
        command = [str(TIDAL), "up", "--dir", name, "--turbines", str(turbines), "--hosts", "3"]
        command += ["--turbines-per-station", "50", "--turbines-per-controller", group]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                yield Farm(Path(name), process)
            finally:
                process.terminate()


def wait_until(holds: Callable[[], bool], patience_s: float = 900) -> None:
    deadline = time.monotonic() + patience_s
    while not holds():
        if time.monotonic() > deadline:
            raise SystemExit("the farm did not get there in time")
        time.sleep(0.5)


def measure_cores(farm: Farm, title: str, wait: Callable[[], None]) -> None:
    programs = ["tidal-plant", "tidal-controller", "tidal-gateway"]
    began, before = time.monotonic(), [farm.cpu_s(program) for program in programs]
    missed = farm.get("summary")["missed_cycles"]
    wait()
    took_s = time.monotonic() - began
    used_s = [farm.cpu_s(program) - was for program, was in zip(programs, before)]
    cores = [f"{program} {each / took_s:.2f}" for program, each in zip(programs, used_s)]
    missed = farm.get("summary")["missed_cycles"] - missed
    print(f"{title}: {took_s:.1f} s, {missed} cycles missed, cores: {', '.join(cores)}", flush=True)


def stop_and_restart(farm: Farm, turbines: int) -> None:
    controllers = farm.children("tidal-controller")
    for number in signal.SIGSTOP, signal.SIGCONT:
        for pid in controllers:
            os.kill(pid, number)
        time.sleep(2)
    wait_until(lambda: int(farm.get("summary")["stopped"]) == turbines)
    time.sleep(10)
    farm.tidal("restart", "--all")


def is_all_stored(farm: Farm) -> bool:
    lists = [farm.get("recordings", index) for index in range(len(farm.access["gateways"]))]
    return all(each["state"] == "stored" for one in lists for each in one["recordings"])


def check_some(farm: Farm) -> None:
    listed = farm.get("recordings")["recordings"]
    rows, took_s = [], []
    gaps: set[tuple[float, float]] = set()
    for each in listed[:: max(len(listed) // 10, 1)]:
        began = time.monotonic()
        lines = farm.tidal("recordings", "--export", each["id"]).splitlines()
        took_s.append(time.monotonic() - began)
        rows.append(len(lines) - 1)
        times_s = [float(line.split(",")[1]) for line in lines[1:]]
        gaps.update(pair for pair in zip(times_s, times_s[1:]) if pair[1] - pair[0] > 0.015)
        assert any(",0," in line and ",missed," in line for line in lines), each["id"]
    print(f"{len(listed)} recordings; of ten, the rows: {min(rows)} to {max(rows)}")
    print(f"the plant slept between these seconds: {sorted(gaps)}")
    print(f"an export takes {min(took_s):.2f} to {max(took_s):.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--turbines", type=int, default=1000)
    parser.add_argument("--group", default="50", help="turbines for each controller")
    flags = parser.parse_args()
    with running_farm(flags.turbines, flags.group) as farm:
        measure_cores(farm, "calm", lambda: time.sleep(60))
        over_at = time.monotonic() + 30
        stop_and_restart(farm, flags.turbines)
        time.sleep(max(over_at - time.monotonic(), 0))
        measure_cores(farm, "fetching", lambda: wait_until(lambda: is_all_stored(farm)))
        print(f"plant: {farm.memory_mb('tidal-plant'):.0f} MB of memory, ", end="")
        print(f"{farm.disk_mb('*.stop'):.1f} MB of recordings")
        print(f"both gateways' history: {farm.disk_mb('history.db*'):.0f} MB", flush=True)
        check_some(farm)


if __name__ == "__main__":
    main()
