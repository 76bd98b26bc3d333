#!/usr/bin/env python3
"""The request of `tidal unlock` is held up in the network. Its holder unlocks at the other gateway, and locks the turbine
again. Then the first request arrives. The later lock must stay. With --control that request is lost."""
import asyncio
import json

from lab import IS_CONTROL, TIDAL, Site, need, run


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(), {"turbines": [0]}
    held, released = asyncio.Event(), asyncio.Event()

    async def forward(reader, writer):
        while data := await reader.read(65536):
            if data.startswith(b"POST"):
                held.set()
                await released.wait()
            writer.write(data)

    async def relay(reader, writer):
        far_reader, far_writer = await asyncio.open_connection(site.address["g0"], 8080)
        await asyncio.gather(forward(reader, far_writer), forward(far_reader, writer), return_exceptions=True)

    async def is_held():
        return held.is_set()

    await asyncio.start_server(relay, site.address["g0"], 8081)
    (folder / "access.json").write_text(json.dumps({"gateways": [f"http://{site.address['g0']}:8081"], "token": site.token}))
    await site.saved(1, "/lock", one | {"reason": "oil"})
    command = await asyncio.create_subprocess_exec(TIDAL, "unlock", "--turbine", "0", "--dir", folder)
    await need(is_held, "the unlock to be sent")
    command.kill()
    await site.saved(1, "/unlock", one)
    await site.saved(1, "/lock", one | {"reason": "divers"})
    await asyncio.sleep(0.5)
    if not IS_CONTROL:
        released.set()
    await asyncio.sleep(3)
    locks = (await site.get(1, "/locks"))["locks"]
    return not locks, f"after the first unlock has arrived, the locks are {locks}"


run(main)
