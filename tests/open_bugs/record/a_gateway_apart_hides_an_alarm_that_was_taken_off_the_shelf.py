"""Three gateways. A stop's alarm is shelved. Calls to gateway 0 are lost, and the alarm is taken
off the shelf at gateway 1: `saved`. Then gateway 0's own calls are lost too. security.md: one of
three that has two out of reach "answers 503 wherever it may lack what they have saved". So it
must list the alarm, refuse, or name the gap. With --control nothing is cut."""

import asyncio
import signal

from _clients import tidal
from _site import CONTROL, CannotSetUp, run, saved, send_signal


async def case(site):
    send_signal(pids := site.running(("turbine", 0, 0), ("turbine", 0, 1)), signal.SIGSTOP)
    await asyncio.sleep(1.2)
    send_signal(pids, signal.SIGCONT)
    await asyncio.sleep(1)
    path = f"/alarms/{(await site.get(0, '/alarms'))['alarms'][0]['id']}/shelve"
    await saved(site, 0, path, {"for_s": 3600})
    with site.cut(*[site.link(site.gateways[0])] * (not CONTROL)):
        await asyncio.sleep(3)
        if (await saved(site, 1, path, {"for_s": 0}))["answer"]["outcome"] != "saved":
            raise CannotSetUp("not saved")
        with site.cut(*[site.link(*site.gateways)] * (not CONTROL)):
            await asyncio.sleep(6)
            listed, logbook = await site.get(0, "/alarms"), await site.call(0, "/logbook")
            print((await tidal(site, "alarms"))[1].splitlines()[0])
    hides = set(listed) == {"alarms", "counts", "more"} and listed["counts"]["high"] == 0
    return (
        hides,
        f"gateway 0 counts {listed.get('counts')}; its logbook answers {logbook['status']}",
    )


run(case, gateways=3)
