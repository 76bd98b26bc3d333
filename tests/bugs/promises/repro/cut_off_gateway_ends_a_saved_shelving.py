#!/usr/bin/env python3
"""The hosts and the plant lose power, while the gateways stay up. When they return, gateway 1's link to them stays down. An operator
shelves an alarm for 8 h at gateway 0, and that is saved. It must stay shelved. With --control gateway 1's link returns too."""
import asyncio
import contextlib

from lab import IS_CONTROL, PLANT, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    array = [*site.hosts, PLANT]
    await site.kill(*array)
    with contextlib.nullcontext() if IS_CONTROL else site.cut(site.udp(array, ["g1"])):
        site.start(*array)

        async def is_back():
            return all(row["whole_replicas"] == 3 for row in await site.rows(0))

        async def lost_host():
            return next((one for one in (await site.get(0, "/alarms?show=all")).get("alarms", []) if one["kind"] == "host_lost"), None)

        await asyncio.sleep(2)
        await need(is_back, "the array", 40)
        await asyncio.sleep(2)
        await site.kill("h2")
        name = (await need(lost_host, "the alarm"))["id"]
        call = await site.saved(0, f"/alarms/{name}/shelve", {"for_s": 8 * 3600, "reason": "new power supply due"})
        await asyncio.sleep(2)
        is_shelved = "shelved" in await lost_host()
        cycles = [(await site.get(gateway, "/summary"))["cycle"] for gateway in (0, 1)]
    trail = [(one["after"], one["outcome"]) for one in (await site.get(0, "/audit?action=alarm.shelve"))["entries"]]
    return not is_shelved, f"a shelving for 8 h was {call['answer']['outcome']}; shelved 2 s later: {is_shelved}. The gateways' cycles: {cycles}. The trail: {trail}"


run(main)
