"""Every host and the plant start before their disks are mounted. An engineer mounts each disk and
starts its service again, one machine at a time. The saved limit must still be in force (P3).

--control: all disks are mounted before any service is started again, as the message says.
"""

import asyncio
import subprocess

from _site import IS_CONTROL, PLANT, need, run


async def case(trial):
    site = trial.site
    machines = [*site.hosts, PLANT]
    await trial.set(0, power_limit_w=123_000)
    await site.switch_off(*machines)
    for machine in machines:
        (site.home(machine) / "data").rename(site.home(machine) / "disk")
    site.switch_on(*machines)
    await trial.row(0, lambda row: "behind" in row, "a hold on the empty folders")
    for group in [machines] if IS_CONTROL else [[machine] for machine in machines]:
        for home in map(site.home, group):
            subprocess.run(["mount", "--bind", home / "disk", home / "data"], check=True)

        async def have_ended():
            return all(site.services[machine].poll() == 2 for machine in group)

        await need(have_ended, "the services to end")
        site.switch_on(*group)
        await asyncio.sleep(2)
    row = await trial.row(0, lambda row: row["whole_replicas"] == 3, "three replicas")
    shown = {key: row.get(key) for key in ("power_limit_w", "state", "awaits_locks")}
    trial.demand(row["power_limit_w"] == 123_000, f"the turbine shows {shown}")


run(case, turbines=1, hosts=3)
