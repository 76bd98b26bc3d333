#!/usr/bin/env python3
"""A growth has reached gateway 0, and not yet gateway 1. The new turbine is locked. Gateway 0 then dies, and the bridge turns to gateway 1, whose
frames lack that turbine. Its values must all be Bad, and gateway 1 must not say that nothing is locked. With --control gateway 1 has been reloaded too."""
import asyncio
from subprocess import DEVNULL

from bridge import start_bridge
from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, need, run

RELOAD = "bash -c 'exec 3<>/dev/tcp/127.0.0.1/7000; echo $TIDAL_ADDRESS >&3; cat <&3'"


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    ask, _ = await start_bridge(site)

    async def reload(reader, writer):
        address = (await reader.readline()).decode().strip()
        machine = next(name for name, own in site.address.items() if own == address)
        if machine == "g1" and not IS_CONTROL:
            return writer.close()  # the reload does not reach it
        await site.reload(machine)
        writer.close()

    await asyncio.start_server(reload, "127.0.0.1", 7000)
    await asyncio.create_subprocess_exec(TIDAL, "grow", "--turbines", "3", "--dir", site.site, "--reload", RELOAD, stdout=DEVNULL)

    async def is_added():
        return (await site.row(2)).get("whole_replicas") == 3

    await need(is_added, "the new turbine", 40)
    await asyncio.sleep(3)
    await site.saved(0, "/lock", {"turbines": [2], "reason": "commissioning"})
    await asyncio.sleep(1)
    if await ask("read", "Turbine/2/Locked") != "Good":
        raise CannotSetUp("the bridge does not show the new turbine")
    await site.kill("g0")
    await asyncio.sleep(3)
    seen = {tag: await ask("read", f"Turbine/2/{tag}") for tag in ("Locked", "StopCause", "Run", "State")}
    locks = await site.get(1, "/locks")
    says_none = locks == {"locks": [], "unknown": []}
    return says_none or seen["Locked"] == "Good" != seen["Run"], f"with gateway 0 dead, the locked turbine's values are {seen}, and /locks is {locks}"


run(main)
