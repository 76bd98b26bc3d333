#!/usr/bin/env python3
"""64 inputs pass from a Modbus PLC to the law, and 16 outputs back: first under a built-in law, and
then under a DISCON library that pitches each blade. Both are in service/signal_laws. Each signal
must then have the PLC's own value in the status, a stop's recording and `tidal export`."""

import csv
import math
import shutil
import struct
import subprocess
from typing import Iterable

from harness.launcher import ROOT
from real_turbine_test import FAULTS, PATIENT, RealSite, pass_proof_tests, run_steps

Values = dict[str, float]

BLADES = 1, 2, 3
PROBES = [f"probe_{number:02}" for number in range(51)]
ECHOES = [f"echo_{digit}" for digit in range(10)]
BLADE_DEMANDS = [f"pitch_demand_{blade}" for blade in BLADES]
STANDARD_INPUTS = {"flow", "rotor_speed", "pitch", "torque", "power"}
# The inputs are floats, and fill more registers than one request may read. The outputs are
# hundredths, and follow the heartbeat.
FIRST_INPUT, INPUT_STRIDE, FIRST_OUTPUT = 1000, 3, 104


def readings(shift: float) -> Values:
    """No two are equal, and a float holds each exactly."""
    values = {"azimuth": 100 + 40 * shift}
    values |= {f"pitch_{blade}": 3.5 + blade**2 * (2 + shift) for blade in BLADES}
    values |= {f"root_moment_{blade}": (-7) ** blade * (2 + shift) + 300 for blade in BLADES}
    return values | {name: number - 20.25 + shift for number, name in enumerate(PROBES)}


UNDER_THE_LAW, UNDER_THE_LIBRARY = readings(1), readings(2)
SAFE = dict.fromkeys(BLADE_DEMANDS, 90.0) | {name: -10.0 - n for n, name in enumerate(ECHOES)}
DECLARED = [*UNDER_THE_LAW, *SAFE]


def unit_of(name: str) -> str:
    return "bar" if name in PROBES + ECHOES else "kNm" if "moment" in name else "deg"


def echoes_of(inputs: Values) -> Values:
    return {echo: sum(inputs[name] for name in PROBES if name[-1] == echo[-1]) for echo in ECHOES}


def blade_demands_for(inputs: Values, collective_deg: float) -> Values:
    offsets = [
        inputs[f"pitch_{blade}"] / 20
        + math.degrees(inputs[f"root_moment_{blade}"] * 1e3 / 1e8)
        + inputs["azimuth"] * (blade - 1) / 300
        for blade in BLADES
    ]
    return dict(zip(BLADE_DEMANDS, (collective_deg + it - sum(offsets) / 3 for it in offsets)))


def has(found: Values, wanted: Values) -> bool:
    """To within the rounding of two output registers."""
    return all(abs(found.get(name, math.inf) - value) < 0.011 for name, value in wanted.items())


def measure(site: RealSite, inputs: Values) -> None:
    words = [(*struct.unpack(">2H", struct.pack(">f", value)), 0) for value in inputs.values()]
    site.devices[0].ask(f"set input {FIRST_INPUT} " + " ".join(map(str, sum(words, ()))))


def outputs_at_device(site: RealSite) -> Values:
    words = map(int, site.devices[0].ask(f"get holding 100 {4 + len(SAFE)}").split())
    pitch, _, _, _, *further = (((word ^ 0x8000) - 0x8000) / 100 for word in words)
    return dict(zip(SAFE, further), pitch_demand=pitch)


def signals_in_status(site: RealSite) -> Values:
    status = site.status(0)
    inputs = [it for it in status.get("inputs", []) if it["quality"] == "good" and "age_ms" in it]
    shown = inputs + status.get("outputs", [])
    assert all(it["unit"] == unit_of(it["name"]) for it in shown if it["name"] in DECLARED)
    return {it["name"]: it["value"] for it in shown if it["value"] is not None}


def rows_of(table: Iterable[str]) -> list[Values]:
    """The numbers in each row of a CSV table in which every input was good."""
    rows = [row for row in csv.DictReader(table) if row["oldest_ms"] and not row["not_good"]]
    assert all(f"{name} ({unit_of(name)})" in row for row in rows for name in DECLARED)
    return [
        {
            column.split()[0]: float(text)
            for column, text in row.items()
            if text and column not in ("outcome", "replicas_heard")
        }
        for row in rows
    ]


def has_every_input(found: Values, inputs: Values) -> bool:
    return STANDARD_INPUTS <= found.keys() and has(found, inputs | {"gearbox_oil": 41.5})


def the_largest_map_passes_the_check(site: RealSite) -> None:
    text = site.devices[0].map(stale_after_ms=60_000).replace("[modbus]", "[modbus]\nmax_gap = 1")
    for number, name in enumerate(UNDER_THE_LAW):
        text += f'\n[[input]]\nname = "{name}"\nunit = "{unit_of(name)}"\nmin = -4000\nmax = 4000\n'
        text += f'table = "input"\naddress = {FIRST_INPUT + INPUT_STRIDE * number}\n'
        text += 'type = "float32"\n' + PATIENT.format(60_000)
    for number, (name, safe) in enumerate(SAFE.items()):
        least, most = (-5, 90) if name in BLADE_DEMANDS else (-300, 300)
        text += f'\n[[output]]\nname = "{name}"\nunit = "{unit_of(name)}"\nsafe = {safe}\n'
        text += f"min = {least}\nmax = {most}\naddress = {FIRST_OUTPUT + number}\n"
        text += 'type = "int16"\nscale = 0.01\n'
    assert (text.count("[[input]]"), text.count("[[output]]")) == (64, 16)
    (site.site / "maps/0.toml").write_text(text)
    site.declare_signals()
    measure(site, readings(0))
    site.devices[0].ask(f"set holding {FIRST_OUTPUT}" + " 0" * len(SAFE))
    check = [site.tidal.with_name("tidal-turbine"), "check", site.site / "maps/0.toml"]
    lines = map(str.split, subprocess.check_output(check, text=True).splitlines())
    shown = {words[1]: float(words[2]) for words in lines if words[:1] == ["input"]}
    assert has_every_input(shown, readings(0)), shown


def a_built_in_law_reads_the_inputs_and_drives_the_outputs(site: RealSite) -> None:
    library = site.tidal.with_name("libblade-probe.so")
    settings = ROOT / "examples/discon/settings.txt"
    subprocess.check_output(site.command("law", "install", "probe", library, "--input", settings))
    for machine in site.addresses:
        shutil.copytree(site.site / "laws", site.home(machine) / "laws")
    site.start()
    pass_proof_tests(site, site.devices)
    site.wait_for_service(0, restarting="untested")
    measure(site, UNDER_THE_LAW)
    echoes = echoes_of(UNDER_THE_LAW)
    site.wait_for_service(0, until=lambda: has(outputs_at_device(site), echoes))
    outputs = outputs_at_device(site)
    assert has(outputs, dict.fromkeys(BLADE_DEMANDS, outputs["pitch_demand"])), outputs

    def is_shown() -> bool:
        shown = signals_in_status(site)
        return has_every_input(shown, UNDER_THE_LAW) and has(shown, echoes)

    site.wait_for_service(0, until=is_shown)


def a_library_reads_the_blades_and_pitches_each(site: RealSite) -> None:
    rollout = "law", "rollout", "probe", "--all", "--untested"
    site.wait_for_service(0, until=lambda: site.exit_status_of(*rollout) == 0)
    measure(site, UNDER_THE_LIBRARY)

    def is_pitched() -> bool:
        outputs, shown = outputs_at_device(site), signals_in_status(site)
        wanted = blade_demands_for(UNDER_THE_LIBRARY, outputs["pitch_demand"])
        is_shown = has_every_input(shown, UNDER_THE_LIBRARY) and has(shown, wanted)
        return is_shown and has(outputs, SAFE | wanted)

    site.wait_for_service(0, until=is_pitched)


def a_stop_makes_each_output_safe_and_records_each_signal(site: RealSite) -> None:
    site.devices[0].ask(f"set holding {FAULTS} 8")
    site.wait_for_stop(0, "turbine_fault")
    site.wait_for("safe outputs", lambda: has(outputs_at_device(site), SAFE))
    since = site.stop_of(0)["since"]
    export = site.command("stops", "--export", f"0-{since}")

    def recorded() -> list[Values]:
        return rows_of(subprocess.run(export, capture_output=True, text=True).stdout.splitlines())

    site.wait_for("the recording", lambda: any(row["cycle"] > since for row in recorded()))
    rows = recorded()
    last = [row for row in rows if row["cycle"] < since and "command_pitch_mdeg" in row][-1]
    assert has(last, blade_demands_for(UNDER_THE_LIBRARY, last["command_pitch_mdeg"] / 1e3)), last
    for row in rows[rows.index(last):]:
        assert has_every_input(row, UNDER_THE_LIBRARY), row


def the_export_has_each_cycles_inputs_and_the_outputs_that_follow(site: RealSite) -> None:
    site.stop()
    run = site.gather_records()
    subprocess.check_output([site.tidal, "export", run])
    rows = rows_of((run / "signals.csv").read_text().splitlines())
    echoed = [row for row in rows if ECHOES[0] in row]
    assert any(has_every_input(row, UNDER_THE_LAW) for row in echoed)
    for row in echoed:
        assert has(row, echoes_of(row)), row
    last = [row for row in rows if BLADE_DEMANDS[0] in row][-1]
    assert has_every_input(last, UNDER_THE_LIBRARY), last
    assert has(last, blade_demands_for(last, last["pitch_demand"])), last


STEPS = [
    the_largest_map_passes_the_check,
    a_built_in_law_reads_the_inputs_and_drives_the_outputs,
    a_library_reads_the_blades_and_pitches_each,
    a_stop_makes_each_output_safe_and_records_each_signal,
    the_export_has_each_cycles_inputs_and_the_outputs_that_follow,
]

if __name__ == "__main__":
    run_steps(__doc__, STEPS, turbines=1, cycle_us=20_000)  # a recording takes 1,000 cycles
