#!/usr/bin/env python3
"""Two gateways have restarted while they cannot reach each other, so neither can check a key. A bare stop with one key is sent
to both at the same instant, and must make one revision. With --control the second attempt follows the first's answer."""
import asyncio

from lab import IS_CONTROL, CannotSetUp, Site, outcome, results, run

STOP = {"turbines": [0], "run": False}


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    await site.kill(*site.gateways)
    with site.cut(site.link(*site.gateways)):
        site.start(*site.gateways)
        await asyncio.sleep(5)
        made = []
        for number in range(10):
            before = (await site.row(0))["revision"]
            attempts = [site.call(gateway, "/setpoints", STOP, key=f"key-{number}") for gateway in (0, 1)]
            calls = [await one for one in attempts] if IS_CONTROL else await asyncio.gather(*attempts)
            if any(outcome(call) != "saved" for call in calls):
                raise CannotSetUp(f"a stop was not saved: {[results(call) for call in calls]}")
            await asyncio.sleep(0.3)
            made.append((await site.row(0))["revision"] - before)
    return max(made) > 1, f"the revisions that each key made: {made}"


run(main)
