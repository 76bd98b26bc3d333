#!/usr/bin/env python3
"""As abandoned_start_undoes_a_later_stop.py, but the sender has been polling on its connection, as a Modbus master or any keep-alive
client does, and waits 1 s before it gives up. The link to a gateway fails as a plain order to run is sent. The sender closes, and the
turbine is stopped at the other gateway. Once the link has healed it must stay stopped. With --modbus the order is a write to Run. With
--unlock it is an unlock, after which its holder locks again. With --fresh nothing is polled. With --control the order is never sent."""
import asyncio
import json
import socket
import struct
import sys

from lab import IS_CONTROL, MODBUS_PORT, Site, run

IS_MODBUS, IS_UNLOCK = "--modbus" in sys.argv, "--unlock" in sys.argv
RUN_REGISTER = 117


def http(site, line, body=""):
    return (f"{line} HTTP/1.1\r\nHost: {site.address['g0']}:8080\r\nAuthorization: Bearer {site.token}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}").encode()


def poll_and_order(site):
    if IS_MODBUS:
        return (struct.pack(">HHHBBHH", 1, 0, 6, 1, function, RUN_REGISTER, 1) for function in (3, 6))
    path, body = ("unlock", {}) if IS_UNLOCK else ("setpoints", {"run": True})
    return http(site, "GET /api/v1/cycles"), http(site, f"POST /api/v1/{path}", json.dumps(body | {"turbines": [0]}))


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(), {"turbines": [0]}
    stop = ("/lock", one | {"reason": "divers"}) if IS_UNLOCK else ("/setpoints", one | {"run": False})
    await site.saved(1, *stop)
    port, (poll, order) = MODBUS_PORT if IS_MODBUS else 8080, poll_and_order(site)
    sender = socket.create_connection((site.address["g0"], port), timeout=5)
    for _ in range(0 if "--fresh" in sys.argv else 5):
        sender.sendall(poll)
        await asyncio.sleep(0.1)
        sender.recv(65536)
    await asyncio.sleep(0.3)
    with site.cut(f"ip daddr {site.address['g0']} tcp dport {port}"):
        if not IS_CONTROL:
            sender.sendall(order)
        await asyncio.sleep(1)
        sender.close()
        if IS_UNLOCK:
            await site.saved(1, "/unlock", one)
        await site.saved(1, *stop)
        await asyncio.sleep(0.3)
    await asyncio.sleep(4)
    runs, locks = (await site.row(0, 1))["run"], (await site.get(1, "/locks"))["locks"]
    return runs or (IS_UNLOCK and not locks), f"once the link had healed, run is {runs} and the locks are {locks}"


run(main)
