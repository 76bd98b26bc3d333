#!/usr/bin/env python3
"""Runs a site for an hour under ROSCO and skewed orders, with one of its three hosts dead for the
middle half. Each machine has its own cores, and a network namespace whose link has a limited rate.
Prints a line of JSON. Exits 1 if over ten cycles per million went unserved, a turbine stopped, an
order was not saved, memory grew, or `tidal check` found fault. Needs root, and `make rosco`.
"""

import argparse
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

import usage

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests/system"))
from harness import bridged_site, client, launcher, load  # type: ignore[import] # noqa: E402

Machine = tuple[str, int]

ROSCO = launcher.ROOT / "build/rosco"
GROUP = 50
DYING_HOST = ("host", 0)
SAMPLES = 40
MOST_UNSERVED_PER_MILLION = 10
MOST_GROWTH = 1.05
RECORDS_CAP_MIB = 20_000  # so that the whole run can be checked


class DividedSite(bridged_site.BridgedSite):  # type: ignore[misc]
    def cores_for(self, role: str, index: int = 0) -> list[int]:
        """Each host has a quarter of the cores, the plant an eighth, and all else the rest."""
        cores = sorted(os.sched_getaffinity(0))
        eighth = len(cores) // 8
        if role == "host":
            return cores[2 * eighth * index :][: 2 * eighth]
        return cores[6 * eighth : 7 * eighth] if role == "plant" else cores[7 * eighth :]


class FarmCounters:
    """A gateway leaves out a turbine that it does not hear, so each keeps its highest reading."""

    def __init__(self, site: DividedSite) -> None:
        self._site = site
        self._highest: Counter[str] = Counter()

    def read(self) -> Counter[str]:
        """Each of the turbines' counters, summed over the farm."""
        url, token = self._site.access["gateways"][0], self._site.access["token"]
        text = client.write_call(url, token, "/metrics")()["text"] or ""
        for series, count in re.findall(r"(?m)^tidal_turbine_(\w+_total\{.*\}) (\S+)$", text):
            self._highest[series] = max(self._highest[series], round(float(count)))
        totals: Counter[str] = Counter()
        for series, count in self._highest.items():
            totals[series.partition("{")[0]] += count
        if "missed_cycles_total" not in totals:
            raise RuntimeError("the gateway's metrics count no missed cycles")
        return totals


def family_of(process: int) -> list[int]:
    tasks = Path(f"/proc/{process}/task").glob("*/children")
    children = [int(child) for task in tasks for child in task.read_text().split()]
    return [process, *(member for child in children for member in family_of(child))]


def sample(site: DividedSite) -> dict[str, tuple[int, float]]:
    """The memory in KiB and the CPU seconds of each machine that lives throughout."""
    lasting = {name: each for name, each in site.services.items() if name != DYING_HOST}
    families = {f"{name[0]} {name[1]}": family_of(each.pid) for name, each in lasting.items()}
    return {
        name: (sum(map(usage.anonymous_kib, family)), usage.cpu_s(family))
        for name, family in families.items()
    }


def commission(site: DividedSite, mbit_s: float) -> Any:
    """Returns a client, once every turbine runs ROSCO on three replicas."""
    library = [ROSCO / "lib/libdiscon.so", "--input", ROSCO / "rm1/DISCON.IN"]
    subprocess.run(site.command("law", "install", "rosco", *library), check=True, stdout=sys.stderr)
    site.edit_config("[timing]", f"link_mbit_s = {mbit_s}\n[timing]")
    site.edit_config("records_cap_mib = 1024", f"records_cap_mib = {RECORDS_CAP_MIB}")
    for machine in site.addresses:
        site.limit_rate(machine, mbit_s)
        shutil.copytree(site.site / "laws", site.home(machine) / "laws")
    site.start()
    reader = client.Client(site, 0)

    def is_whole() -> bool:
        summary = reader.get("/summary")
        return bool(3 * summary["commanded"] == summary["whole_replicas"] == 3 * site.turbines)

    launcher.eventually(is_whole, "the first start")
    rollout = site.command("law", "rollout", "rosco", "--all", "--untested")
    subprocess.run(rollout, check=True, stdout=sys.stderr)
    launcher.eventually(is_whole, "the new law")
    return reader


def run(site: DividedSite, flags: argparse.Namespace) -> dict[str, Any]:
    reader = commission(site, flags.mbit_s)
    cores = site.cores_for("operators")
    operators = load.SteadyOperators(site, flags.setpoints_per_s, cores=cores)
    counters = FarmCounters(site)
    before, first_cycle = counters.read(), reader.get("/summary")["cycle"]
    began, withheld_s, samples = time.monotonic(), usage.withheld_s(), []
    for number in range(SAMPLES):
        samples.append(sample(site))
        if number == SAMPLES // 4:
            site.kill(DYING_HOST)
        if number == 3 * SAMPLES // 4:
            site.launch(DYING_HOST)
        time.sleep(max(began + flags.seconds * (number + 1) / SAMPLES - time.monotonic(), 0))
        missed = (counters.read() - before)["missed_cycles_total"]
        print(f"{time.monotonic() - began:.0f} s: {missed} cycles missed", file=sys.stderr)
    counted, summary, last = counters.read() - before, reader.get("/summary"), sample(site)
    seconds, withheld_s = time.monotonic() - began, usage.withheld_s() - withheld_s
    requests = load.finish([operators], reader)["requests"]
    answers = [client.results_of(request["attempts"][-1]) for request in requests]
    cycles = site.turbines * (summary["cycle"] - first_cycle)

    def memory_mib(name: str, first: int) -> int:
        return round(statistics.median(each[name][0] for each in samples[first:][:5]) / 1024)

    return {
        "turbines": site.turbines,
        "seconds": round(seconds),
        "unserved_per_million": round(1e6 * counted["missed_cycles_total"] / cycles, 2),
        "released_stops": counted["released_stops_total"],
        "latched_stops": summary["stopped"] + sum(r["path"] == "/restart" for r in requests),
        "whole_replicas": summary["whole_replicas"],
        "orders": Counter(each[0]["outcome"] if each else "unanswered" for each in answers),
        # Both spans lie while the host is dead or after, when every buffer has been used.
        "memory_mib": {
            name: [memory_mib(name, SAMPLES // 2), memory_mib(name, SAMPLES - 5)] for name in last
        },
        "cores": {name: round((last[name][1] - samples[0][name][1]) / seconds, 2) for name in last},
        "withheld_s": round(withheld_s, 1),
    }


def has_passed(result: dict[str, Any]) -> bool:
    return bool(
        result["unserved_per_million"] <= MOST_UNSERVED_PER_MILLION
        and result["released_stops"] == result["latched_stops"] == 0
        and result["whole_replicas"] == 3 * result["turbines"]
        and set(result["orders"]) == {"saved"}
        and all(late <= MOST_GROWTH * early for early, late in result["memory_mib"].values())
        and result.get("check_status", 3) in (0, 3)
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--tidal", type=Path, default=launcher.ROOT / "build/tidal")
    add("--turbines", type=int, default=1000)
    add("--seconds", type=float, default=3600)
    add("--setpoints-per-s", type=float, default=50)
    add("--mbit-s", type=int, default=1000, help="the rate of each machine's link")
    add("--no-check", action="store_true", help="do not replay the records afterwards")
    flags = parser.parse_args()

    bridged_site.checked(bridged_site.LIBC.unshare(bridged_site.CLONE_NEWNET))
    with tempfile.TemporaryDirectory(prefix="tidal-hour-") as folder:
        layout = {"turbines_per_station": GROUP, "turbines_per_controller": GROUP}
        tidal = flags.tidal.resolve()
        site = DividedSite(tidal, Path(folder), flags.turbines, 3, 1, divide_cores=True, **layout)
        try:
            result = run(site, flags)
        finally:
            site.stop()
        if not flags.no_check:
            records = site.gather_records()
            shutil.copytree(site.site / "laws", records / "laws")
            check = subprocess.run([tidal, "check", records], stdout=sys.stderr)
            result["check_status"] = check.returncode
    print(json.dumps(result))
    return 0 if has_passed(result) else 1


if __name__ == "__main__":
    sys.exit(main())
