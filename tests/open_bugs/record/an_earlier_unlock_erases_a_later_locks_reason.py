"""Olga holds a lock, and locks again for a new job at gateway 0, whose frames to the hosts are lost
for 0.2 s. Meanwhile an engineer removes her old lock at gateway 1. Then her new lock is saved
and confirmed, with its record `saved`. It must be listed with its reason and date. With
--control the unlock is answered before she locks."""

import asyncio

from _clients import tidal
from _site import CONTROL, CannotSetUp, run, saved


async def case(site):
    await saved(site, 0, "/lock", {"turbines": [0], "holder": "olga", "reason": "oil change"})
    await asyncio.sleep(0.5)
    stops = (await site.get(1, "/cycles"))["known_stops"][:1]

    def remove():
        return saved(
            site,
            1,
            "/unlock",
            {"turbines": [0], "holder": "olga", "reason": "oil done", "known_stops": stops},
        )

    if CONTROL:
        await remove()
    with site.cut(site.udp([site.gateways[0]], site.hosts)):
        lock = asyncio.create_task(
            saved(
                site,
                0,
                "/lock",
                {"turbines": [0], "holder": "olga", "reason": "DIVERS IN THE WATER"},
            )
        )
        await asyncio.sleep(0.1)
        if not CONTROL:
            await remove()
    lock = await lock
    if lock["answer"]["record"]["outcome"] != "saved":
        raise CannotSetUp(f"the record was not saved: {lock['answer']}")
    print(lock["answer"])
    await asyncio.sleep(3)
    listed = [(await site.get(gateway, "/locks"))["locks"] for gateway in (0, 1)]
    print(await tidal(site, "locks"))
    return (
        any([one.get("reason") for one in each] != ["DIVERS IN THE WATER"] for each in listed),
        f"the gateways list {listed}",
    )


run(case)
