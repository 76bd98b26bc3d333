#!/usr/bin/env python3
"""After a power cut one host is missing and another has lost its disk, so only the missing one has a saved
stop. An order to force the cold start goes to a gateway that hangs, and its sender gives up and waits for the
host instead. The order must not apply when the gateway wakes. With --control no order is sent."""
import asyncio
import json
import signal

from lab import IS_CONTROL, Site, need, run, send


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    await site.kill("h0")
    await site.saved(0, "/setpoints", {"turbines": [0], "run": False})
    await asyncio.sleep(0.3)
    await site.kill()
    site.write_disks({node: {} for node in site.nodes_on("h1")})
    site.start(*(one for one in site.address if one != "h2"))
    await asyncio.sleep(5)

    async def hold():
        return (await site.row(0)).get("hold")

    seen = await need(hold, "the block")
    gateway = site.children("g0")
    await site.freeze(gateway)
    if not IS_CONTROL:
        body = json.dumps({key: seen[key] for key in ("formation", "revision")})
        _, writer = await asyncio.open_connection(site.address["g0"], 8080)
        writer.write(f"POST /api/v1/turbines/0/reform HTTP/1.1\r\nHost: {site.address['g0']}:8080\r\nAuthorization: Bearer {site.token}\r\n"
                     f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
        await asyncio.sleep(1)
        writer.close()
    await asyncio.sleep(6)
    send(gateway, signal.SIGCONT)
    await asyncio.sleep(3)
    woken = (await site.row(0, 1))["state"]
    site.start("h2")
    await need(site.is_whole, "the missing host")
    row = await site.row(0, 1)
    return row["run"], f"after the gateway woke, the turbine was {woken}; with all hosts back it is {row['state']}, and run is {row['run']}"


run(main)
