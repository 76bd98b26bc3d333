"""31 connections were used once and then went silent, as after SCADA machines' power cuts. Two
clients connect at about the same time, and the first sends a stop 20 ms later. modbus.md: a
further connection "replaces the quietest". With --control there are 30."""

import asyncio

from _clients import Modbus
from _site import CONTROL, run


async def case(site):
    old = []
    for _ in range(30 if CONTROL else 31):
        old.append(Modbus(site))
        old[-1].block(0)
    await asyncio.sleep(10)
    first = Modbus(site)
    await asyncio.sleep(0.01)
    second = Modbus(site)
    await asyncio.sleep(0.01)
    answer = first.write(0, 17, 0)
    kept = sum(bool(one.block(0)) for one in old)
    second.socket.close()
    return (
        answer is None,
        (
            f"the stop on the 20 ms old connection got {answer or 'a closed connection'}; run ="
            f" {(await site.row(0))['run']}; {kept} of {len(old)} that were silent for 10 s were"
            " kept"
        ),
    )


run(case)
