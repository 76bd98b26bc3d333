#!/usr/bin/env python3
"""A running farm gains turbines of two more types, and one turbine gains a signal. The steps follow
docs/types.md. Further arguments go to `tidal up`."""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness.launcher import ROOT, LocalArray, wait_until
from harness.stalls import StallWitness

BUILD = Path(os.environ.get("TIDAL_BINARY_DIR", ROOT / "build"))
ROSCO = ROOT / "build/rosco"
WAIT_S, LIMIT_W = 120, 3_000_000
SMALL, LARGE, WIND = [0, 1, 2, 3], [4, 5], 6
WITH_A_SENSOR = """
[[type]]
name = "race_1500_b"
like = "race_1500"
turbines = [5]
[[type.input]]
name = "gear_oil"
unit = "degC"
min = -5
max = 120
"""


class Farm(LocalArray):
    def ask(self, *words, status=0):
        done = subprocess.run(self.command(*words), capture_output=True, text=True)
        assert done.returncode == status, done
        return done.stdout + done.stderr

    def status(self, *words):
        done = subprocess.run(self.command("status", "--json", *words), capture_output=True)
        return json.loads(done.stdout or "{}")

    def turbine(self, number):
        return self.status("--turbine", number)

    def log(self):
        return (self.folder / "up.log").read_text()

    def wait_for(self, what, condition):
        seen = wait_until(condition, WAIT_S, 0.2)
        assert seen, f"Not seen: {what}.\n{self.status()}\n{self.log()}"

    def edit(self, change, answer="The new types are in force."):
        config, answers = self.run / "up.toml", self.log().count(answer)
        draft = config.with_suffix(".new")
        draft.write_text(change(config.read_text()))
        draft.rename(config)
        self.wait_for(answer, lambda: self.log().count(answer) > answers)

    def generates(self, number, least_w):
        """Restarts it only after a stop that a stall of this machine can cause."""
        seen = self.turbine(number)
        if seen.get("stop", {}).get("cause") in ("watchdog", "no_majority"):
            self.exit_status_of("restart", "--turbine", number)
        is_whole = seen.get("state") == "generating" and seen["whole_replicas"] == 3
        return seen if is_whole and seen["power_w"] >= least_w else {}


def example(name):
    return (ROOT / "examples/types" / name).read_text()


def a_bad_type_is_refused_with_its_line_and_changes_nothing(farm):
    good = (farm.run / "up.toml").read_text()
    bad = good + example("tidal-1500.toml").replace("cut_out_m_s", "cutout_m_s")
    line = bad[: bad.index("cutout_m_s")].count("\n") + 1
    farm.edit(lambda _: bad, answer=f"up.toml:{line}:")
    assert [one["name"] for one in farm.status()["summary"]["types"]] == ["default"]
    farm.edit(lambda _: good + example("tidal-1500.toml"))


def the_farm_grows_by_larger_turbines_for_a_faster_flow(farm):
    farm.ask("grow", "--turbines", 6)
    for number in LARGE:
        farm.wait_for(
            f"rated power from turbine {number} at 3.5 m/s",
            lambda: farm.generates(number, 1_450_000).get("flow_mm_s", 0) >= 3_500,
        )
        assert farm.turbine(number)["type"] == "race_1500"
    assert farm.status()["summary"]["rated_w"] == 5_000_000
    farm.ask("curtail", 90)
    limits_w = [row["power_limit_w"] for row in farm.status()["turbines"]]
    assert limits_w == [450_000] * 4 + [1_350_000] * 2, limits_w


def one_export_limit_holds_them_all(farm):
    farm.ask("export-limit", f"{LIMIT_W / 1e6}MW", "--ramp", "100MW/min")
    powers_w = []

    def has_settled():
        is_whole = all(farm.generates(number, 100_000) for number in SMALL + LARGE)
        powers_w.append(farm.status()["summary"]["power_w"])
        recent_w = powers_w[-20:]
        return is_whole and len(recent_w) == 20 and 0.97 < sum(recent_w) / 20 / LIMIT_W <= 1.005

    farm.wait_for("the output at its limit", has_settled)


def one_gains_a_signal_and_no_other_misses_a_cycle(farm, stalls):
    def misses():
        return [row.get("missed_cycles") for row in farm.status()["turbines"][:5]]

    began, before = time.monotonic(), misses()
    farm.edit(lambda text: text.replace('"4..5"', '"4"') + WITH_A_SENSOR)

    def has_its_sensor():
        seen = farm.turbine(5)
        names = [one["name"] for one in seen.get("inputs", [])]
        return "gear_oil" in names and seen["whole_replicas"] == 3

    farm.wait_for("the new signal", has_its_sensor)
    time.sleep(1)
    after, stalled_s = misses(), stalls.lengths_s(began)
    print(f"Missed cycles went from {before} to {after}. The machine stalled for {stalled_s} s.")
    stalled_cycles = sum(2 + int(length_s / 0.01) for length_s in stalled_s)
    assert all(0 <= new - old <= stalled_cycles for old, new in zip(before, after))
    assert "gear_oil" not in str(farm.turbine(4))
    assert farm.turbine(5)["power_limit_w"] == 1_350_000
    assert abs(farm.turbine(5)["cycle"] - farm.turbine(4)["cycle"]) < 6_000
    farm.ask("restart", "--turbine", 5)
    farm.wait_for("turbine 5 at work again", lambda: farm.generates(5, 100_000))


def a_wind_turbine_runs_under_its_own_rosco_settings(farm):
    farm.edit(lambda text: text + example("nrel-5mw.toml"))
    library = ROSCO / "lib/libdiscon.so", "--input", ROSCO / "nrel-5mw/DISCON.IN"
    assert "--type" in farm.ask("law", "install", "wind", *library, status=2)
    farm.ask("law", "install", "wind", *library, "--type", "nrel_5mw")
    farm.edit(lambda text: text.replace('name = "nrel_5mw"', 'name = "nrel_5mw"\nlaw = "wind"'))
    farm.ask("export-limit", "off")
    farm.ask("grow", "--turbines", 7)
    farm.wait_for("rated power from the wind", lambda: farm.generates(WIND, 4_900_000))
    seen = farm.turbine(WIND)
    assert seen["law"] == "wind" and seen["flow_mm_s"] > 11_000, seen
    assert farm.turbine(0)["law"] == "pitch_and_brake"


def the_next_run_keeps_the_types(farm, flags):
    types = farm.status()["summary"]["types"]
    assert farm.stop() == 0
    checked = subprocess.run([farm.tidal, "check", farm.run], capture_output=True, text=True)
    print(checked.stdout)
    assert checked.returncode in (0, 3), checked
    farm.start(*flags)
    farm.wait_for("the same types", lambda: farm.status().get("summary", {}).get("types") == types)


def main(flags):
    stalls = StallWitness(shortest_s=0.002)
    with tempfile.TemporaryDirectory() as folder:
        farm = Farm(BUILD / "tidal", Path(folder), turbines=4, hosts=3)
        farm.start(*flags)
        try:
            farm.wait_for("the first turbines", lambda: all(farm.generates(it, 0) for it in SMALL))
            a_bad_type_is_refused_with_its_line_and_changes_nothing(farm)
            the_farm_grows_by_larger_turbines_for_a_faster_flow(farm)
            one_export_limit_holds_them_all(farm)
            one_gains_a_signal_and_no_other_misses_a_cycle(farm, stalls)
            if not (ROSCO / "nrel-5mw").exists():
                print("Skipped from here on: `make rosco` has not installed ROSCO.")
                return 77
            a_wind_turbine_runs_under_its_own_rosco_settings(farm)
            the_next_run_keeps_the_types(farm, flags)
        finally:
            farm.process.terminate()
            farm.process.wait()
    return 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
