#!/usr/bin/env python3
"""A4: a drained host raises no alarm, but a drained spare raises `spare_lost`.

With --control an ordinary host is drained and stopped instead."""
import asyncio

from _clients import tidal
from _site import CONTROL, CannotSetUp, run


async def case(site):
    host = 0 if CONTROL else 3
    status, text = await tidal(site, "drain", host)
    if status != 0:
        raise CannotSetUp(text)
    await site.shut_down(("host", host))
    await asyncio.sleep(16)
    alarms = [(it["kind"], it["message"]) for it in (await site.get(0, "/alarms"))["alarms"]]
    return bool(alarms), f"`tidal drain` said {text!r}; 16 s after its stop the alarms are {alarms}"


run(case, spares=1)
