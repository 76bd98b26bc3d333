"""Gateway 0, at which the webhook was set, dies. Three turbines then latch stops, 15 s apart. The
first must reach the webhook within 30 s (shift.md: alarms "are gathered for 5 to 30 s"). With
--control it is gateway 1 that dies."""

import asyncio
import signal

from _site import CONTROL, now, run, saved, send_signal, until


async def case(site):
    posts = []

    async def pager(reader, writer):
        head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
        if b"safe_stop-0-" in await reader.readexactly(
            int(head.split("content-length: ")[1].split()[0])
        ):
            posts.append(now())
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
        writer.close()

    async def is_paged():
        return posts

    await asyncio.start_server(pager, "127.0.0.1", 18099)
    await saved(site, 0, "/webhook", {"url": "http://127.0.0.1:18099/", "priority": "high"})
    await site.switch_off(site.gateways[CONTROL])
    latched = []
    for turbine in range(3):
        send_signal(
            pids := site.running(("turbine", turbine, 0), ("turbine", turbine, 1)), signal.SIGSTOP
        )
        await asyncio.sleep(1)
        send_signal(pids, signal.SIGCONT)
        latched.append(now())
        await until(is_paged, 14)
    await until(is_paged, 30)
    took = (posts or [now()])[0] - latched[0]
    return took > 31, f"the first safe stop reached the webhook after {took:.1f} s"


run(case, turbines=3)
