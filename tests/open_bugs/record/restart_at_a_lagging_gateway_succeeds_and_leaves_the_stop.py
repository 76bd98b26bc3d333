"""With ride_through_ms = 0, two replicas stall for 0.1 s, and the turbine latches a stop, which
gateway 0 shows. Gateway 1 misses its reports for 0.3 s. A restart that names that very stop is
then sent to gateway 1. A 200 must mean that the stop is released. With --control gateway 1
misses nothing."""

import asyncio
import re
import signal

from _site import CONTROL, need, now, results, run, saved, send_signal, until


async def case(site):
    wrong = 0
    for attempt in range(4):
        await need(site.is_whole, "a whole site", 40)
        await asyncio.sleep(1)
        pids = site.running(("turbine", 0, 0), ("turbine", 0, 1))

        async def stop_at(gateway=0):
            return (await site.row(0, gateway)).get("stop")

        with site.cut(*([] if CONTROL else [site.udp(site.hosts, [site.gateways[1]])])):
            began = now()
            send_signal(pids, signal.SIGSTOP)
            await asyncio.sleep(0.1)
            send_signal(pids, signal.SIGCONT)
            stop = await until(stop_at, 3, 0.005)
            await asyncio.sleep(0.02)
            restart = asyncio.create_task(
                site.call(1, "/restart", {"turbines": [0], "stop": stop["since"]})
            )
            await asyncio.sleep(0.04)
        cut_s, restart = now() - began, await restart
        await asyncio.sleep(1.5)
        left = await stop_at()
        print(
            f"cut for {cut_s:.2f} s; restart of {stop}: {restart['status']} {results(restart)};"
            f" afterwards: {left}"
        )
        wrong += restart["status"] == 200 and left == stop
        await saved(site, 0, "/restart", {"turbines": [0]})
    return wrong, f"{wrong} of 4 restarts that named a latched stop got 200, and left it latched"


run(case, edit=lambda text: re.sub(r"(?m)^#? ?ride_through_ms = \d+", "ride_through_ms = 0", text))
