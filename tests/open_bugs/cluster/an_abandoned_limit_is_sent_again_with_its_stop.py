"""Gateway 0's frames to the hosts are lost for 0.3 s. A client sends it a stop with 500 kW, closes
after 50 ms, and has gateway 1 save 50 kW. Only the stop may outlast its sender (docs/api.md).

--control sends nothing to gateway 0."""

import asyncio
import json
import socket

from _site import IS_CONTROL, run


async def send_and_give_up(site, path, body, patience_s):
    address, text = site.addresses["gateway", 0], json.dumps(body)
    head = f"POST /api/v1{path} HTTP/1.1\r\nHost: {address}:8080\r\n"
    head += f"Authorization: Bearer {site.token}\r\nContent-Length: {len(text)}\r\n\r\n"
    with socket.create_connection((address, 8080)) as connection:
        if not IS_CONTROL:
            connection.sendall((head + text).encode())
        await asyncio.sleep(patience_s)


async def case(trial):
    site = trial.site
    await trial.set(0, power_limit_w=300_000)
    with site.cut(site.udp(site.gateways[:1], site.hosts)):
        body = {"turbines": [0], "run": False, "power_limit_w": 500_000}
        await send_and_give_up(site, "/setpoints", body, 0.05)
        await asyncio.sleep(0.05)
        await trial.set(0, gateway=1, power_limit_w=50_000)
    limit_w = (await trial.settled(0))["power_limit_w"]
    text = f"50000 W was saved last, and the limit is {limit_w} W"
    trial.demand(limit_w == 50_000, text)
    return text


run(case, turbines=2, hosts=3)
