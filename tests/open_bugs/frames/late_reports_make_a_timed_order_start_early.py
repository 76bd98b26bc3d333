"""A change for several turbines must start at none before the cycle that it names, while all units
count the same cycles.

The reports of one unit's three hosts take 250 ms to reach gateway 0. Plain orders for all
turbines name a start 30 cycles ahead. With --control those hosts' reports take the same detour,
with no delay."""

import asyncio

from _faults import slow_path
from _site import CannotSetUp, new_site, results, run_case


async def case(control):
    site = await new_site(6, 4).up()
    slow = min(
        range(6),
        key=lambda t: sum(set(site.hosts_of(t)) == set(site.hosts_of(other)) for other in range(6)),
    )
    early, saved = [], 0
    with slow_path(
        site,
        [("host", host) for host in site.hosts_of(slow)],
        site.gateways[:1],
        delay_ms=0 if control else 250,
    ):
        await asyncio.sleep(2)
        for number in range(8):
            cycles = (await site.get(1, "/cycles"))["cycles"]
            if max(cycles) - min(cycles) > 5:
                continue
            start = max(cycles) + 30
            call = await site.call(
                0,
                "/setpoints",
                {"turbines": "all", "power_limit_w": 300_000 + number, "start_cycle": start},
            )
            starts = [
                one["start_cycle"] - start for one in results(call) if one["outcome"] == "saved"
            ]
            print(call["status"], "starts, from the named cycle:", starts)
            saved += bool(starts)
            early += [-each for each in starts if each < 0]
    if saved < 4:
        raise CannotSetUp("too few orders were saved")
    return bool(early), f"in {saved} orders, {len(early)} starts were early, by {early} cycles"


run_case(case)
