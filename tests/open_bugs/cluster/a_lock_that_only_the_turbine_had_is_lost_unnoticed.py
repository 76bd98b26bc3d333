"""The hosts' disks fail, so a lock stops the turbine and is listed, but is not saved. The power
then fails, and the plant loses its disk. The gateways have seen the lock, so the turbine must not
run (L1).

--control: the hosts' disks work.
"""

import asyncio

from _site import IS_CONTROL, PLANT, run, say, told


async def case(trial):
    site = trial.site
    await asyncio.sleep(1.5)
    with site.failing_disks(*([] if IS_CONTROL else site.hosts)):
        say(told(await trial.call("/lock", {"turbines": [0], "reason": "divers"})))
        await trial.row(0, lambda row: row.get("locks"), "the lock to be listed")
        await asyncio.sleep(1.5)
        await site.switch_off()
    await trial.reboot(list(site.addresses), {PLANT: {}})
    await trial.row(0, lambda row: row["whole_replicas"] == 3, "a cold start")
    await asyncio.sleep(4)
    say(await trial.tidal("restart", "--unproven"))
    row = await trial.settled(0)
    trial.demand(
        row["state"] not in ("starting", "generating"),
        f"the turbine is {row['state']}, though the gateways had listed a lock on it",
    )


run(case, turbines=1, hosts=3)
