"""After a lock is saved, the disks of that unit, the plant and both gateways go back to before it.
Another unit keeps its disks, with a later order. The locked turbine must not run (P8).

--control: the gateways keep their disks.
"""

import asyncio

from _site import IS_CONTROL, PLANT, replicas, run, say


async def case(trial):
    site = trial.site
    await asyncio.sleep(1.5)
    old = await site.copy_disks(*replicas(0), PLANT, *([] if IS_CONTROL else site.gateways))
    await trial.lock(0)
    await trial.set(1, power_limit_w=200_000)
    await trial.reboot(list(site.addresses), old)
    await trial.row(0, lambda row: row["whole_replicas"] == 3, "a cold start")
    await asyncio.sleep(4)
    say(await trial.tidal("restart", "--unproven"))
    row = await trial.settled(0)
    trial.demand(
        row["state"] not in ("starting", "generating"),
        f"the turbine is {row['state']}, though its lock was saved and never removed",
    )


run(case, turbines=2, hosts=3)
