"""The link between the gateways is cut, and gateway 1 knows it. At gateway 0 Olga removes her lock
for an oil change, and later locks for divers. Gateway 1 hears the unit, and shows the turbine
unlocked in between. It may lack the new reason, but must not give the removed lock's. With
--control nothing is cut."""

import asyncio

from _site import CONTROL, CannotSetUp, run, saved


async def case(site):
    olga = {"turbines": [0], "holder": "olga"}
    await saved(site, 0, "/lock", olga | {"reason": "oil change"})
    with site.cut(*([] if CONTROL else [site.link(*site.gateways)])):
        await asyncio.sleep(3)
        await saved(
            site,
            0,
            "/unlock",
            olga
            | {"reason": "done", "known_stops": (await site.get(0, "/cycles"))["known_stops"][:1]},
        )
        await asyncio.sleep(2)
        if (await site.get(1, "/locks"))["locks"]:
            raise CannotSetUp("gateway 1 missed the unlock")
        await saved(site, 0, "/lock", olga | {"reason": "DIVERS IN THE WATER"})
        await asyncio.sleep(5)
        listed = [await site.get(gateway, "/locks") for gateway in (0, 1)]
    return (
        listed[1]["locks"][0].get("reason") == "oil change",
        f"gateway 0 lists {listed[0]['locks']}; gateway 1 {listed[1]}",
    )


run(case)
