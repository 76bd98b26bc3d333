"""The pager answers 503 for half a minute, in which five turbines latch stops, 6 s apart. Then it
is well again. Retries begin at 5 s and double, so the alarms should follow about as soon as the
outage was long. With --control the five latch together."""

import asyncio
import signal

from _site import CONTROL, now, run, saved, send_signal, until

TURBINES = 5


async def case(site):
    refused, taken, is_down = [], [], True

    async def pager(reader, writer):
        head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
        await reader.readexactly(int(head.split("content-length: ")[1].split()[0]))
        (refused if is_down else taken).append(round(now() - began))
        writer.write(b"HTTP/1.1 %d X\r\nContent-Length: 0\r\n\r\n" % (503 if is_down else 200))
        writer.close()

    async def is_paged():
        return taken

    async def latch(turbine):
        await asyncio.sleep(0 if CONTROL else 6 * turbine)
        pids = site.running(("turbine", turbine, 0), ("turbine", turbine, 1))
        send_signal(pids, signal.SIGSTOP)
        await asyncio.sleep(1)
        send_signal(pids, signal.SIGCONT)

    await asyncio.start_server(pager, "127.0.0.1", 18099)
    await saved(site, 0, "/webhook", {"url": "http://127.0.0.1:18099/", "priority": "high"})
    began = now()
    await asyncio.gather(asyncio.sleep(34), *map(latch, range(TURBINES)))
    is_down = False
    await until(is_paged, 20)
    print(await site.get(0, "/webhook"))
    return not taken, f"the pager was back at 34 s. It refused at {refused} s, and took at {taken}"


run(case, turbines=TURBINES)
