#!/usr/bin/env python3
"""Uses the commands, scenarios and files as an outside script would. Exits 1 on a finding."""

import argparse
import csv
import json
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections import defaultdict
from pathlib import Path

from judge import control, setpoints
from judge.report import turbines_of, wrong_faults, wrong_figures

HERE = Path(__file__).resolve().parent
COLUMNS = {
    "commands.csv": "turbine,cycle,arrival_cycle,epoch,replica,kind,accepted,reason,pitch_deg,"
    "brake,revision",
    "hashes.csv": "turbine,cycle,replica,hash,revision",
    "setpoints.csv": "request,turbine,outcome,revision,start_cycle,sent_us,answered_us",
    "events.csv": "turbine,cycle,replica,event",
    "faults.csv": "event,do,turbine,replica,was_leader,from_cycle,to_cycle",
}
REPORT_KEYS = """turbines controller_processes cycle_us first_cycle last_cycle missed_per_million
    worst_gap plant_late_cycles machine_stall_gaps leader_faults missed_per_leader_fault safe_stops
    needless_stops safe_stop_cycles_max rejoin_ms_p99 skew_unit_us_p999 skew_array_us_p999
    setpoint_ack_ms_p99 setpoint_effect_ms_p99 setpoints_refused curtail_effect_ms_max
    datagrams_per_turbine_cycle sync_datagrams_per_node_s unserved_per_million latched_stops
    released_stops deputy_commands""".split()
DRILL_KEYS = ["controller_cores", "plant_cores", "gateway_cores", "controller_pss_kib", "steal_s"]
ROW_CHECKS = [
    control.one_command,
    control.agreement,
    control.unsynchronized_is_silent,
    control.reintegration,
]
ROW_CHECKS += [control.majority_behind_each, control.deputies, control.releases]

ARRAY = "[array]\nturbines = 4\nhosts = 3\n"
EVENT = ARRAY + "[[event]]\nat_s = 1\n"
PAUSE = EVENT + 'do = "pause"\n'
# Invalid scenarios, each with a word that its error message must contain.
BAD_SCENARIOS = [
    ("", "array"),
    ("[array", "bad.toml"),
    ("[array]\nturbines = 4\nhosts = 2", "hosts"),
    *((f"[array]\nhosts = 3\nturbines = {bad}", "turbines") for bad in (0, -1, 2**32 + 1, '"4"')),
    *((f"duration_s = {bad}\n{ARRAY}", "duration_s") for bad in (0, -1, "nan", "inf", "1e300")),
    ("colour = 1\n" + ARRAY, "colour"),
    *((f"{ARRAY}[{table}]\ncolour = 1", "colour") for table in ("clocks", "sea", "operators")),
    (ARRAY + '[clocks]\npattern = "odd"', "pattern"),
    *((f"{ARRAY}[timing]\nhorizon_cycles = {bad}", "horizon_cycles") for bad in (-1, 4)),
    *((f"{ARRAY}[timing]\nride_through_ms = {bad}", "ride_through_ms") for bad in (-1, 60_000)),
    (ARRAY + "[operators]\ncount = -1", "count"),
    (EVENT + 'do = "explode"\ntarget = "plant"', "event.do"),
    (EVENT + 'do = "kill"\ntarget = "host:0"\ndisk = "wet"', "disk"),
    (EVENT + 'do = "curtail"\ntarget = "turbine:0"\npercent = 101', "percent"),
    (EVENT + 'do = "degrade"\ntarget = "host:0"\nloss_percent = nan', "loss_percent"),
    (PAUSE, "target"),
    (PAUSE + "target = []", "target"),
    *(
        (f'{PAUSE}target = "{bad}"', bad)
        for bad in ("host:3", "host:-1", "host:", "leader:4", "gateway:2", "hosts-of:0:4", "moon")
    ),
    (PAUSE + 'target = "host:0"\nfor_ms = -1', "for_ms"),
    (PAUSE + 'target = "host:0"\ntimes = 3', "every_s"),
    (PAUSE + 'target = "host:0"\ndisk = "empty"', "disk"),
]
BAD_COMMANDS = [
    "",
    "plan --turbines 4 --hosts 2",
    "plan --turbines x --hosts 3",
    "up --turbines 1 --hosts 3 --dir /dev/null/run",
    "sim nowhere.toml --out out",
    "drill nowhere.toml --out out",
    "sim . --out out",
    f"sim {HERE}/scenarios/plant.toml --out /dev/null/out",
    f"sim {HERE}/scenarios/plant.toml --out out --seed -1",
    "check nowhere",
    "check .",
    "export .",
    "status --dir nowhere",
]


class CommandLine:
    def __init__(self, tidal, folder):
        self._tidal, self._folder = tidal.resolve(), folder

    def tidal(self, *words):
        command = [self._tidal, *map(str, words)]
        return subprocess.run(
            command, cwd=self._folder, capture_output=True, text=True, timeout=300
        )

    def plan(self, turbines, hosts):
        done = self.tidal("plan", "--turbines", turbines, "--hosts", hosts, "--json")
        return json.loads(done.stdout)

    def plans(self):
        for turbines, hosts in [(1, 3), (7, 3), (2, 9), (50, 11), (400, 40), (401, 41)]:
            units = self.plan(turbines, hosts)["units"]
            if [unit["turbine"] for unit in units] != list(range(turbines)):
                yield f"{turbines} on {hosts}: units are missing"
            if any(len(set(unit["hosts"]) & set(range(hosts))) != 3 for unit in units):
                yield f"{turbines} on {hosts}: a unit is not on three hosts"

    def bad_input(self):
        for text, word in BAD_SCENARIOS:
            (self._folder / "bad.toml").write_text(text)
            done = self.tidal("sim", "bad.toml", "--out", "out")
            if done.returncode != 2 or word not in done.stderr:
                yield f"{text!r} exits {done.returncode}: {done.stderr}"
        for command in BAD_COMMANDS:
            done = self.tidal(*command.split())
            if done.returncode != 2 or not done.stderr:
                yield f"`tidal {command}` exits {done.returncode}: {done.stderr}"

    def scenario(self, how, path):
        out = self._folder / f"{how}-{path.stem}"
        done = self.tidal(how, path, "--out", out)
        if done.returncode != 0:
            yield f"exits {done.returncode}: {done.stdout}{done.stderr}"
        if not (out / "report.json").exists():
            return
        report = json.loads((out / "report.json").read_text())
        if self.tidal("check", out).returncode != done.returncode:
            yield "check gives another verdict"
        if json.loads((out / "report.json").read_text()) != report:
            yield "check gives another report"
        if self.tidal("export", out).returncode != 0:
            yield "export fails"
        keys = REPORT_KEYS + DRILL_KEYS * (how == "drill")
        operators = tomllib.loads(path.read_text()).get("operators", {"setpoints_per_s": 0})
        yield from wrong_shape(out, report, keys, operators.get("setpoints_per_s") != 0)
        scenario = tomllib.loads(path.read_text())
        yield from wrong_faults(out, report, scenario, self.plan(**scenario["array"]))
        turbines = turbines_of(out, report, scenario)
        yield from wrong_figures(out, report, scenario, turbines)
        for turbine in turbines:
            for check in [*ROW_CHECKS, setpoints.answers_agree, setpoints.saved_is_in_force]:
                yield from (f"turbine {turbine.number}: {text}" for text in check(turbine))

    def seeds(self, path):
        hashes = []
        for seed in (1, 1, 2):
            self.tidal("sim", path, "--out", "seeded", "--seed", seed)
            self.tidal("export", "seeded")
            hashes.append((self._folder / "seeded/hashes.csv").read_bytes())
        if hashes[0] != hashes[1] or hashes[0] == hashes[2]:
            yield "one seed does not mean one result"

    def lagging_units(self):
        """The cycle is named for turbine 2. Turbine 1 can still make it, and the rest are late."""
        self.tidal("sim", HERE / "lagging-units.toml", "--out", "lagging")
        self.tidal("export", "lagging")
        starts = defaultdict(dict)
        with open(self._folder / "lagging/setpoints.csv") as file:
            for row in csv.DictReader(file):
                starts[row["request"]][int(row["turbine"])] = int(row["start_cycle"])
        if len(starts) < 5:
            yield f"only {len(starts)} changes were asked for"
        for start in starts.values():
            if not 0 < start[2] == start[1] == min(start.values()):
                yield f"one change starts at {start}"

    def damaged_records(self):
        largest = max((self._folder / "seeded/records").iterdir(), key=lambda f: f.stat().st_size)
        content = bytearray(largest.read_bytes())
        content[len(content) // 2] ^= 1
        for name, damaged in [("a flipped bit", content), ("an emptied file", b"")]:
            largest.write_bytes(damaged)
            if self.tidal("check", "seeded").returncode not in (1, 2):
                yield f"check does not fail records with {name}"


def wrong_shape(folder, report, keys, has_orders):
    counts = {"rejoin_": report["rejoins"], "setpoint_": int(has_orders), "curtail_": 0}
    may_be_null = tuple(prefix for prefix, count in counts.items() if count == 0)
    for key in keys:
        if key in report and report[key] is None and key.startswith(may_be_null):
            continue
        if type(report.get(key)) not in (int, float):
            yield f"{key} is no number"
    for promise in (f"P{number}" for number in range(1, 9)):
        if not {"checked", "broken"} <= report["promises"].get(promise, {}).keys():
            yield f"the report lacks {promise}"
    for name, columns in COLUMNS.items():
        with open(folder / name) as file:
            if not file.readline().startswith(columns):
                yield f"{name} has other columns"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("how", choices=["sim", "drill"])
    parser.add_argument("scenarios", nargs="*", type=Path, help="default: all in scenarios/")
    parser.add_argument("--tidal", type=Path, default=HERE.parents[1] / "build/tidal")
    arguments = parser.parse_args()
    paths = [path.resolve() for path in arguments.scenarios] or sorted(HERE.glob("scenarios/*"))
    folder = Path(tempfile.mkdtemp(prefix="tidal-interface-"))
    command_line = CommandLine(arguments.tidal, folder)
    trials = {path.stem: command_line.scenario(arguments.how, path) for path in paths}
    if arguments.how == "sim":
        trials |= {"plans": command_line.plans(), "bad input": command_line.bad_input()}
        trials |= {"seeds": command_line.seeds(paths[0]), "damage": command_line.damaged_records()}
        trials |= {"no early start": command_line.lagging_units()}
    clean = True
    for name, trial in trials.items():
        findings = list(trial)
        clean &= not findings
        print(f"{'FINDING' if findings else 'ok'} {name}", *findings[:8], sep="\n    ", flush=True)
    if not clean:
        sys.exit(f"The evidence is in {folder}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
