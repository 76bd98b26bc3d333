#!/usr/bin/env python3
"""Of three gateways, gateway 0 takes a logbook entry on one disk while the links are down, and dies. Its writer repeats it under its key at gateway 1,
where it is saved, after another entry. When gateway 0 is back, the saved entry must keep its id, date and place. With --control there is no first attempt."""
import asyncio

from lab import IS_CONTROL, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3, gateways=3).up()
    entry = {"text": "divers are out of the water", "key": "k1"}

    async def logbook():
        return [(one["text"], one["id"], one["utc_ms"]) for one in (await site.get(1, "/logbook"))["entries"]]

    with site.cut(site.link(*site.gateways)):
        await asyncio.sleep(2)
        first = None if IS_CONTROL else (await site.call(0, "/logbook", entry))["answer"].get("outcome")
        await site.kill("g0")
    await asyncio.sleep(4)
    await site.saved(1, "/logbook", {"text": "another entry"})
    await site.saved(1, "/logbook", entry)
    before = await logbook()
    site.start("g0")
    await need(site.is_whole, "gateway 0")
    await asyncio.sleep(1)
    after = await logbook()
    return before != after, f"the first attempt got {first}, and the repeat was saved. The logbook was {before}, and is then {after}"


run(main)
