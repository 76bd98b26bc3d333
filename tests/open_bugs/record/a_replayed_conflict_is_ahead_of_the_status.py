"""Gateway 1 misses a few reports, and replays gateway 0's answer to a keyed order: a conflict, with
the current revision. Its status must not then show a lower one (S2).

--control: gateway 1 misses nothing.
"""

import asyncio
import contextlib

from _site import CONTROL, CannotSetUp, results, run, saved


async def attempt(site, number):
    row = await site.row(0, 1)
    order = {"turbines": [0], "power_limit_w": 200_000}
    order |= {"if_revision": [row["revision"]], "if_generation": [row["generation"]]}
    rule = site.udp(site.hosts, [("gateway", 1)])
    with contextlib.nullcontext() if CONTROL else site.cut(rule):
        await saved(site, 0, "/setpoints", {"turbines": [0], "power_limit_w": 100_000 + number})
        await site.call(0, "/setpoints", order, key=f"key{number}")
        await asyncio.sleep(0.25 if CONTROL else 0.03)
        repeat = await site.call(1, "/setpoints", order, key=f"key{number}")
        shown = (await site.row(0, 1)).get("revision")
    current = [one["current"]["revision"] for one in results(repeat) if "current" in one]
    return (current[0], shown) if current and repeat["replayed"] else None


async def case(site):
    pairs = []
    for number in range(5):
        pairs += filter(None, [await attempt(site, number)])
        await asyncio.sleep(1)
    if not pairs:
        raise CannotSetUp("no conflict was replayed")
    has_fallen = any(shown is not None and shown < current for current, shown in pairs)
    return has_fallen, f"gateway 1's revisions, in its answer and then in its status: {pairs}"


run(case)
