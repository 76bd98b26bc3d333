#!/usr/bin/env python3
"""The link to a gateway fails as a plain order to run is sent. Its sender gives up and closes the connection, and the turbine is
stopped at the other gateway. Then the link heals, and the sender's kernel delivers the order. The turbine must stay stopped. With
--modbus the order is a write to Run. With --unlock it is an unlock, after which its holder locks again. With --control it is never sent."""
import asyncio
import json
import socket
import struct
import sys

from lab import IS_CONTROL, MODBUS_PORT, Site, run

IS_MODBUS, IS_UNLOCK = "--modbus" in sys.argv, "--unlock" in sys.argv
RUN_REGISTER = 117


def order_for(site):
    if IS_MODBUS:
        return struct.pack(">HHHBBHH", 1, 0, 6, 1, 6, RUN_REGISTER, 1)
    path, body = ("unlock", {}) if IS_UNLOCK else ("setpoints", {"run": True})
    body = json.dumps(body | {"turbines": [0]})
    return (f"POST /api/v1/{path} HTTP/1.1\r\nHost: {site.address['g0']}:8080\r\nAuthorization: Bearer {site.token}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}").encode()


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(), {"turbines": [0]}
    stop = ("/lock", one | {"reason": "divers"}) if IS_UNLOCK else ("/setpoints", one | {"run": False})
    await site.saved(1, *stop)
    port = MODBUS_PORT if IS_MODBUS else 8080
    sender = socket.create_connection((site.address["g0"], port))
    await asyncio.sleep(0.3)
    with site.cut(f"ip daddr {site.address['g0']} tcp dport {port}"):
        if not IS_CONTROL:
            sender.sendall(order_for(site))
        await asyncio.sleep(0.3)
        sender.close()
        if IS_UNLOCK:
            await site.saved(1, "/unlock", one)
        await site.saved(1, *stop)
        await asyncio.sleep(0.3)
    await asyncio.sleep(4)
    runs, locks = (await site.row(0, 1))["run"], (await site.get(1, "/locks"))["locks"]
    return runs or (IS_UNLOCK and not locks), f"once the link had healed, run is {runs} and the locks are {locks}"


run(main)
