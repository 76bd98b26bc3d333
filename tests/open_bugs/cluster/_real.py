"""A site with one real turbine and two gateways, and a trip in a run that its unit never saves."""

import asyncio
import contextlib
import re
import shutil
import subprocess

from _site import PLANT, need, say
from real_turbine_test import (
    CYCLE_US, FAULTS, PITCH_RATE_DEG_S, Device, pass_proof_tests, sections_in,
)


def make_real(site, device):
    old = text = (site.site / "array.toml").read_text()
    keys = {"cycle_us": CYCLE_US, "ride_through_ms": 1000, "pitch_rate_deg_s": PITCH_RATE_DEG_S}
    for key, value in keys.items():
        text = re.sub(rf"(?m)^{key} = \d+", f"{key} = {value}", text)
    site.edit_config(old, text.replace("\n[[plant]]\n", "\n[[plant]]\nreal = true\n"))
    (site.site / "maps").mkdir()
    (site.site / "maps/0.toml").write_text(device.map(stale_after_ms=60_000))
    refusal = subprocess.run([site.tidal, "init", site.site], capture_output=True, text=True)
    with (site.site / "array.toml").open("a") as config:
        config.writelines(sections_in(refusal.stderr))
    site.edit_config()


@contextlib.asynccontextmanager
async def real_turbine(trial):
    """Commissions the trial's site anew, and yields the PLC."""
    site, device = trial.site, Device()
    try:
        await site.switch_off()
        make_real(site, device)
        for machine in site.addresses:
            shutil.rmtree(site.home(machine))
            site.deploy(machine)
        await site.up()
        await trial.row(0, lambda it: "stop" in it, "the first stop")
        await asyncio.to_thread(pass_proof_tests, site, [device])
        await asyncio.sleep(1)
        await trial.command("restart", "--turbine", 0)
        await trial.row(0, is_running, "a start")
        await asyncio.sleep(2)
        yield device
    finally:
        device.process.kill()


def is_running(row):
    return row["state"] in ("starting", "generating")


def brief(row):
    names = "state", "run", "stop", "behind", "objecting_gateways", "restarts", "whole_replicas"
    return {name: row[name] for name in names if name in row}


@contextlib.asynccontextmanager
async def lost_trip(trial, device):
    """The plant restarts and trips while no vote reaches it. After the block, it comes back on a
    copy of its disk from before that."""
    site = trial.site
    disk, copy = site.home(PLANT) / "data/plant-0-real", site.folder / "copy"

    async def has_tripped():
        return all([(await site.row(0, it)).get("stop") for it in (0, 1)])

    await site.shut_down(PLANT)
    shutil.copytree(disk, copy)
    with site.cut(site.udp(site.hosts[:2], [PLANT])):
        site.switch_on(PLANT)
        await asyncio.sleep(3)
        device.ask(f"set holding {FAULTS} 8")
        await need(has_tripped, "a trip")
        device.ask(f"set holding {FAULTS} 0")
        await asyncio.sleep(2)
        say("tripped:", brief(await site.row(0)))
        yield
        await site.switch_off(PLANT)
    shutil.rmtree(disk)
    shutil.copytree(copy, disk)
    site.switch_on(PLANT)
