"""A turbine is switched off, and then loses two replicas. modbus.md gives 0x8000 a meaning only
while Q is 0. With Q = 1, WTUR_SetRun must be 0 or 1, and the limits within their ranges. With
--control it loses one."""

import asyncio
import signal

from _clients import Modbus
from _site import CONTROL, run, saved, send_signal


async def case(site):
    await saved(site, 0, "/setpoints", {"turbines": [0], "run": False})
    pids = site.running(*[("turbine", 0, seat) for seat in range(1 if CONTROL else 2)])
    send_signal(pids, signal.SIGSTOP)
    await asyncio.sleep(3)
    block = Modbus(site).block(0)
    send_signal(pids, signal.SIGCONT)
    return (
        block[0] == 1 and 0x8000 in block[15:18],
        (
            f"Q = {block[0]}, power limit {block[15] / 10} kW, speed limit {block[16]} mrad/s,"
            f" WTUR_SetRun = {block[17]}"
        ),
    )


run(case)
