#!/usr/bin/env python3
"""L2. A proxy stands before each gateway. One has read the first copy of `tidal lock` when its gateway dies, and keeps trying to
connect. The command gives up on it and locks at the other gateway. The turbine is unlocked and started. The gateway then starts again, and
gets the copy over 10 s after its last cycle. The lock must stay removed. With --control the proxy waits 2 s after it has connected."""
import asyncio
import contextlib
import os
import subprocess

from lab import IS_CONTROL, CannotSetUp, Site, run


async def main(folder):
    site, held, links, said = await Site(folder, turbines=1, hosts=3).up(), [], [], []

    async def pass_on_later(gateway, content):
        await site.kill(gateway)
        while True:
            with contextlib.suppress(OSError):
                answers, calls = await asyncio.open_connection(site.address[gateway], 8080)
                break
            await asyncio.sleep(0.01)
        await asyncio.sleep(2 * IS_CONTROL)
        calls.write(content)
        said.append((await answers.read(65536)).decode().rpartition("\r\n")[2])

    async def relay(source, sink, gateway):
        with contextlib.suppress(OSError):
            while content := await source.read(65536):
                if content.startswith(b"POST /api/v1/lock") and not held:
                    if not content.endswith(b"}"):
                        content += await source.read(65536)
                    held.extend((gateway, content.split()[1]))
                    return await pass_on_later(gateway, content)
                sink.write(content)

    async def proxy(reader, writer):
        links.append(asyncio.current_task())  # or it would be collected
        gateway = next(one for one in site.gateways if site.address[one] == writer.get_extra_info("sockname")[0])
        with contextlib.suppress(OSError), contextlib.closing(writer):
            answers, calls = await asyncio.open_connection(site.address[gateway], 8080)
            await asyncio.gather(relay(reader, calls, gateway), relay(answers, writer, gateway))

    async def tidal(*words):
        urls = [word for one in site.gateways for word in ("--gateway", f"http://{site.address[one]}:8081")]
        done = await asyncio.to_thread(subprocess.run, [site.program, *words, "--turbine", "0", *urls], capture_output=True, text=True,
                                       env=os.environ | {"TIDAL_TOKEN": site.token})
        if done.returncode:
            raise CannotSetUp(f"{words}: {done.stdout} {done.stderr}")

    await asyncio.start_server(proxy, [site.address[one] for one in site.gateways], 8081)
    await tidal("lock", "--reason", "divers")
    await tidal("unlock")
    await tidal("set", "--run")
    if not held or b"last_cycle" not in held[1]:
        raise CannotSetUp(f"the proxy holds {held}")
    site.start(held[0])
    await asyncio.sleep(6)
    locks, runs = (await site.get(1, "/locks"))["locks"], (await site.row(0, 1))["run"]
    return bool(locks) or not runs, f"{held[1]} got {said}; run is {runs} and the locks are {locks}"


run(main)
