"""The plant and the hosts lose their disks in a power cut, and the gateways keep theirs. The
turbine must not open its old cycles again (P1).

--control: only the plant loses its disk.
"""

import asyncio

from _site import IS_CONTROL, PLANT, run


async def case(trial):
    site = trial.site
    await asyncio.sleep(10)
    before = (await trial.row(0))["cycle"]
    emptied = site.nodes_on(PLANT, *([] if IS_CONTROL else site.hosts))
    await trial.reboot(list(site.addresses), {node: {} for node in emptied})
    row = await trial.row(0, lambda row: row["whole_replicas"] == 3, "a cold start")
    trial.demand(row["cycle"] > before, f"cycles went back from {before} to {row['cycle']}")


run(case, turbines=1, hosts=3)
