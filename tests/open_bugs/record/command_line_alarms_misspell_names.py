"""A turbine is called WTG_1, as shift.md#names allows. `tidal alarms` must call it that. With
--control it is WTG-1."""

import asyncio
import signal

from _clients import tidal
from _site import CONTROL, run, send_signal

NAME = "WTG-1" if CONTROL else "WTG_1"


async def case(site):
    pids = site.running(("turbine", 0, 0), ("turbine", 0, 1))
    send_signal(pids, signal.SIGSTOP)
    await asyncio.sleep(1.5)
    send_signal(pids, signal.SIGCONT)
    await asyncio.sleep(1)
    line = next(
        line for line in (await tidal(site, "alarms"))[1].splitlines() if "safe stop" in line
    )
    return NAME not in line, f"turbine 0, {NAME}, has stopped: {line}"


run(case, edit=lambda text: text + f'\n[names]\nturbines = ["{NAME}", "{NAME[:-1]}2"]\n')
