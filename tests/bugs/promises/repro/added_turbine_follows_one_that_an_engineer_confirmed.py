#!/usr/bin/env python3
"""A stopped farm of one turbine grows by two while the gateways do not hear the first turbine's unit, so both new turbines
wait. An engineer confirms one of them, and the first unit is heard again. The other new turbine must not be let start.
With --control nobody confirms."""
import asyncio
from subprocess import DEVNULL

from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, need, run

RELOAD = "bash -c 'exec 3<>/dev/tcp/127.0.0.1/7000; echo $TIDAL_ADDRESS >&3; cat <&3'"


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    await site.saved(0, "/setpoints", {"turbines": "all", "run": False})
    has_begun, is_cut = asyncio.Event(), asyncio.Event()
    ports = ", ".join({one["address"].split(":")[1] for one in site.plan["units"][0]["replicas"]})

    async def reload(reader, writer):
        address = (await reader.readline()).decode().strip()
        has_begun.set()
        await is_cut.wait()
        await site.reload(next(name for name, own in site.address.items() if own == address))
        writer.close()

    async def are_waiting():
        return all([(await site.row(turbine)).get("awaits_locks") for turbine in (1, 2)])

    async def are_let_go():
        return all("run" in row and not row.get("awaits_locks") for row in await site.rows())

    await asyncio.start_server(reload, "127.0.0.1", 7000)
    await asyncio.create_subprocess_exec(TIDAL, "grow", "--turbines", "3", "--dir", site.site, "--reload", RELOAD, stdout=DEVNULL, stderr=DEVNULL)
    await asyncio.wait_for(has_begun.wait(), 5)
    with site.cut(site.udp(site.hosts, site.gateways) + f" udp sport {{ {ports} }}"):
        await asyncio.sleep(1)
        is_cut.set()
        await need(are_waiting, "the new units' cold starts", 10)
        await asyncio.sleep(1)
        order = {"turbines": [1], "reason": "commissioned", "if_generation": [(await site.row(1))["generation"]]}
        if not IS_CONTROL and (await site.call(0, "/confirm-locks", order))["answer"].get("confirmed") != [1]:
            raise CannotSetUp("turbine 1 was not confirmed")
        await asyncio.sleep(2)
    await need(are_let_go, "the new turbines' locks to be confirmed", 8)
    await asyncio.sleep(3)
    rows = await site.rows()
    return rows[2]["run"], "; ".join(f"turbine {row['turbine']} has run {row['run']}, {row['state']}" for row in rows)


run(main)
