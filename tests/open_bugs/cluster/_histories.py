"""Steps that give turbine 0's unit two histories, each with a parameter of its own."""

import asyncio

from _site import PLANT, say

LATER = 2700


async def unit_disks(site):
    await asyncio.sleep(1.5)
    return await site.copy_disks(*site.nodes_on(*site.hosts, PLANT))


async def held_start(trial, disks=None, away=None):
    """Cuts the power, and returns the turbine's row once its unit has made a cold start."""
    await trial.reboot(list(trial.site.addresses), disks, stay_down=[away])
    await asyncio.sleep(4)
    return await trial.row(
        0,
        lambda row: row["whole_replicas"] == 3 and "generation" in row,
        "a cold start",
        gateway=int(away == ("gateway", 0)),
    )


async def set_cut_out(trial, mm_s, gateway):
    body = {"turbines": [0], "parameters": {"cut_out_mm_s": mm_s}}
    await trial.must("/parameters", body, gateway)
    await asyncio.sleep(1)


async def cut_out(trial):
    return (await trial.must("/parameters"))["turbines"][0]["parameters"]["cut_out_mm_s"]


async def confirm_everywhere(trial):
    """With the restart that follows every power cut. Returns the turbine's row."""
    for gateway in 0, 1:
        row = await trial.row(0, gateway=gateway)
        say((await trial.site.confirm_locks(gateway, [row]))["answer"])
        await asyncio.sleep(1)
    say(await trial.tidal("restart", "--unproven"))
    return await trial.settled(0)
