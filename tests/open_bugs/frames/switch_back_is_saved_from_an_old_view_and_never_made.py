"""A switch of law that is answered 200, with no other order under way, must be in force.

Gateway 1 misses the hosts' reports for a few tenths of a second. Meanwhile gateway 0 switches to
storm_control. On its answer the client switches back at gateway 1. With --delay the reports take
250 ms and none is lost. With --control there is no fault."""

import asyncio
import contextlib
import sys

from _faults import slow_path
from _site import CannotSetUp, new_site, run_case


async def case(control):
    site = await new_site().up()

    def switch(gateway, law):
        return site.call(gateway, "/laws/switch", {"turbines": "all", "law": law})

    ends, is_delay, wrong, answered = (site.hosts, site.gateways[1:]), "--delay" in sys.argv, 0, 0
    for _ in range(5):
        await switch(0, "pitch_and_brake")
        await asyncio.sleep(1)
        with (
            contextlib.nullcontext()
            if control
            else slow_path(site, *ends, delay_ms=250) if is_delay else site.cut(site.udp(*ends))
        ):
            await asyncio.sleep(is_delay)
            first = await switch(0, "storm_control")
            second = asyncio.ensure_future(switch(1, "pitch_and_brake"))
            await asyncio.sleep(0.05)
        second = await second
        await asyncio.sleep(2)
        laws = [(await site.row(turbine, 1))["law"] for turbine in range(2)]
        print(
            first["status"], second["status"], second["answer"].get("detail"), "; 2 s later:", laws
        )
        if first["status"] == second["status"] == 200:
            answered += 1
            wrong += laws != ["pitch_and_brake"] * 2
    print(
        "the trail's newest:",
        [
            (e["after"], e["outcome"])
            for e in (await site.get(0, "/audit?action=law"))["entries"][:2]
        ],
    )
    if not answered:
        raise CannotSetUp("no pair of switches was answered 200")
    return wrong > 0, f"{wrong} of {answered} switches back were answered 200, and never made"


run_case(case)
