"""Gateway 1 loses its frames and the other's calls for under 0.3 s. Meanwhile turbine 1 is locked
at gateway 0, which lists the lock as confirmed by the turbine. Its holder then unlocks turbines
0 and 1 at gateway 1, with known_stops that include that lock. A 200 must mean that her locks are
gone, and no answer may say that turbine 1 is not locked. With --control nothing is cut."""

import asyncio

from _clients import all_links
from _site import CONTROL, need, now, results, run, saved, until


async def case(site):
    async def is_confirmed():
        return any(one["confirmed"] for one in (await site.row(1)).get("locks", []))

    wrong = []
    for attempt in range(3):
        await need(site.is_whole, "a whole site", 40)
        await saved(site, 0, "/lock", {"turbines": [0], "reason": "oil"})
        await asyncio.sleep(0.5)
        with site.cut(*([] if CONTROL else all_links(site, 1))):
            began = now()
            lock = asyncio.create_task(
                saved(site, 0, "/lock", {"turbines": [1], "reason": "divers"})
            )
            await until(is_confirmed, 3, 0.005)
            stops = (await site.get(0, "/cycles"))["known_stops"]
            unlock = asyncio.create_task(
                site.call(1, "/unlock", {"turbines": [0, 1], "known_stops": stops})
            )
            await asyncio.sleep(0.04)
        cut_s, unlock, lock = now() - began, await unlock, await lock
        await asyncio.sleep(2)
        left = [one["turbine"] for one in (await site.get(0, "/locks"))["locks"]]
        print(
            f"cut for {cut_s:.2f} s; unlock: {unlock['status']} {results(unlock)[1:]}; still"
            f" locked: {left}"
        )
        if left and results(unlock)[1:] and results(unlock)[1].get("reason") == "not_locked":
            wrong.append(unlock["status"])
        await site.call(
            0,
            "/unlock",
            {"turbines": [0, 1], "known_stops": (await site.get(0, "/cycles"))["known_stops"]},
        )
    return (
        wrong,
        (
            f"{len(wrong)} of 3 unlocks called a saved lock 'not locked' and left it; their"
            f" statuses: {wrong}"
        ),
    )


run(case)
