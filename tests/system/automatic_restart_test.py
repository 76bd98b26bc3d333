#!/usr/bin/env python3
"""A real turbine's oil sensor flaps, at a site with `[restart]`. The steps follow docs/restarts.md,
and both judges then read the records."""

import subprocess
from dataclasses import replace
from typing import Any

from judge import control, verdict
from judge.history import Answer, Reading, Request, Turbine, add_exports
from judge.restarts import Policy
from real_turbine_test import CYCLE_US, RealSite, pass_proof_tests, run_steps

AFTER_S, PER_DAY, CYCLES_PER_S = 1, 3, 1_000_000 // CYCLE_US
OIL, GOOD, WARM, BROKEN = "set input 20 {}", 400, 750, 32767  # in tenths of a degree
POLICY = Policy(AFTER_S * CYCLES_PER_S, PER_DAY, 86_400 * CYCLES_PER_S)
HISTORY = Turbine(0, restart=POLICY)


def watch(site: RealSite) -> dict[str, Any]:
    row = site.status(0)
    HISTORY.readings.append(Reading(0, 0, row, 0, 0, 0))
    return row


def restart_by_hand(site: RealSite, cause: str) -> None:
    saved = Answer("saved", 0, 0, 0)
    HISTORY.requests.append(Request("restart", {}, watch(site)["cycle"], 0, [saved]))
    site.wait_for_service(0, restarting=cause)


def break_the_sensor_until_the_turbine_stops(site: RealSite) -> None:
    site.devices[0].ask(OIL.format(BROKEN))
    site.wait_for("the stop", lambda: watch(site).get("stop", {}).get("cause") == "bad_sensor")
    site.devices[0].ask(OIL.format(GOOD))


def a_turbine_with_classes_is_commissioned(site: RealSite) -> None:
    file = site.site / "maps/0.toml"
    keys = 'update_ms = 50\nclass = "stop"\nwarn_above = 70\n'
    file.write_text(file.read_text().replace("update_ms = 1000\n", keys))
    with (site.site / "array.toml").open("a") as config:
        config.write(f"\n[restart]\nafter_s = {AFTER_S}\nstagger_s = 0\nper_day = {PER_DAY}\n")
    site.declare_signals()
    site.start()
    pass_proof_tests(site, site.devices)
    restart_by_hand(site, "untested")


def warm_oil_only_warns(site: RealSite) -> None:
    site.devices[0].ask(OIL.format(WARM))
    site.wait_for("the alarm", lambda: "turbine_warning" in str(site.ask("alarms")[1]))
    row = watch(site)
    assert row["warning"] == "gearbox_oil is too high" and "stop" not in row, row
    site.devices[0].ask(OIL.format(GOOD))


def a_flapping_sensor_restarts_its_turbine_three_times(site: RealSite) -> None:
    for made in range(1, PER_DAY + 1):
        break_the_sensor_until_the_turbine_stops(site)
        site.wait_for("a restart", lambda: watch(site).get("automatic_restarts") == made)
        site.wait_for_service(0)


def the_fourth_stop_waits_for_a_person(site: RealSite) -> None:
    break_the_sensor_until_the_turbine_stops(site)
    until = watch(site)["cycle"] + 4 * POLICY.after_cycles
    site.wait_for("a long wait", lambda: watch(site).get("cycle", 0) > until)
    row = watch(site)
    assert "harmless" not in row["stop"] and row["automatic_restarts"] == PER_DAY, row
    restart_by_hand(site, "bad_sensor")


def each_restart_is_audited_once_though_the_gateway_restarts(site: RealSite) -> None:
    site.terminate(("gateway", 0))
    site.launch(("gateway", 0))
    site.wait_for_service(0)
    details = [one["detail"] for one in site.ask("audit")[1]["entries"] if one["who"] == "the unit"]
    wanted = [f"automatic restart number {n}, after a stop for bad_sensor" for n in (3, 2, 1)]
    assert details == wanted, details


def both_judges_accept_it_and_no_stricter_policy(site: RealSite) -> None:
    site.stop()
    records = site.gather_records()
    checked = subprocess.run([site.tidal, "check", records], capture_output=True, text=True)
    assert "no promise broke" in checked.stdout, checked  # a site has no record of its faults
    assert '"automatic_restarts": 3' in (records / "report.json").read_text()
    verdict.export(site.tidal, [records])
    add_exports({0: HISTORY}, records, horizon=0)
    assert not [*control.releases(HISTORY)], [*control.releases(HISTORY)]

    def shown(**fields: object) -> list[Reading]:
        return [one._replace(row=one.row | fields) for one in HISTORY.readings]

    for forgery in [
        {"restart": None},
        {"restart": POLICY._replace(per_day=PER_DAY - 1)},
        {"restart": POLICY._replace(after_cycles=100 * POLICY.after_cycles)},
        {"commands": [row for row in HISTORY.commands if row.accepted or row.cycle % 5 == 0]},
        {"readings": shown(stop={"since": 0, "cause": "overspeed", "harmless": True})},
        {"readings": shown(run=False)},
        {"readings": shown(locks=["diver"])},
        {"plant_kills": [(one.row["cycle"], 0) for one in HISTORY.readings if "stop" in one.row]},
    ]:
        assert any(control.releases(replace(HISTORY, **forgery))), f"not noticed: {[*forgery]}"


STEPS = [
    a_turbine_with_classes_is_commissioned,
    warm_oil_only_warns,
    a_flapping_sensor_restarts_its_turbine_three_times,
    the_fourth_stop_waits_for_a_person,
    each_restart_is_audited_once_though_the_gateway_restarts,
    both_judges_accept_it_and_no_stricter_policy,
]

if __name__ == "__main__":
    run_steps(__doc__, STEPS, turbines=1, cycle_us=CYCLE_US)
