"""The disks of the plant and the hosts are copied during an orderly stop, and are later put back.
The gateways keep theirs, and remember which cycles were used. The turbine must not open its old
cycles again (P1).

--control: the copies are made after a power cut.
"""

import asyncio

from _site import IS_CONTROL, PLANT, run, say


async def case(trial):
    site = trial.site
    machines = [PLANT, *site.hosts]
    if IS_CONTROL:
        await site.switch_off(*machines)
    else:
        for machine in machines:
            await site.shut_down(machine)
    copies = await site.copy_disks(*site.nodes_on(*machines))
    site.switch_on(*machines)
    await asyncio.sleep(3)
    await trial.call("/restart", {"turbines": [0]})
    first = (await trial.row(0))["cycle"]
    await asyncio.sleep(8)
    before = (await trial.row(0))["cycle"]

    await trial.reboot(list(site.addresses), copies)
    await asyncio.sleep(3)
    row = await trial.row(0, lambda row: row["whole_replicas"] == 3, "a cold start")
    say(f"it ran from cycle {first} to {before}, and is now {row['state']} in {row['cycle']}")
    trial.demand(row["cycle"] > before, f"cycles went back from {before} to {row['cycle']}")


run(case, turbines=1, hosts=3)
