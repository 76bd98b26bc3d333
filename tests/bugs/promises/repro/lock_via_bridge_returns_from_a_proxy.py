#!/usr/bin/env python3
"""A proxy stands between the OPC UA bridge and each gateway, and one stalls once it has read a Lock. The bridge repeats the lock at
the other gateway. The client unlocks the turbine and starts it. Then the proxy passes its copy on. A lock that was removed must stay
removed. With --control the proxy does not stall."""
import asyncio
import contextlib

from bridge import start_bridge
from lab import IS_CONTROL, CannotSetUp, Site, run


async def main(folder):
    site, goes_on, held, links = await Site(folder, turbines=2, hosts=3).up(), asyncio.Event(), [], []

    async def relay(source, sink):
        with contextlib.suppress(OSError):
            while not sink.is_closing() and (content := await source.read(65536)):
                if content.startswith(b"POST /api/v1/lock") and not held:
                    held.append(content)
                    await goes_on.wait()
                sink.write(content)

    async def proxy(reader, writer):
        links.append(asyncio.current_task())  # or it would be collected
        answers, calls = await asyncio.open_connection(writer.get_extra_info("sockname")[0], 8080)
        await asyncio.gather(relay(reader, calls), relay(answers, writer))

    await asyncio.start_server(proxy, [site.address[one] for one in site.gateways], 8081)
    ask, _ = await start_bridge(site, "--gateway", f"http://{site.address['g0']}:8081", "--gateway", f"http://{site.address['g1']}:8081")
    if IS_CONTROL:
        goes_on.set()
    answers = [await ask("call", "Turbine/0", "Lock", "divers")]
    await asyncio.sleep(0.3)
    answers.append(await ask("call", "Turbine/0", "Unlock"))
    await asyncio.sleep(0.3)
    answers.append(await ask("write", "Turbine/0/Run", True))
    if answers != ["Good"] * 3 or not held:
        raise CannotSetUp(f"Lock, Unlock and Run got {answers}, and {len(held)} went through the proxy")
    goes_on.set()
    await asyncio.sleep(3)
    locks, runs = (await site.get(1, "/locks"))["locks"], (await site.row(0, 1))["run"]
    return bool(locks) or not runs, f"Lock, Unlock and Run were Good; once the proxy went on, run is {runs} and the locks are {locks}"


run(main)
