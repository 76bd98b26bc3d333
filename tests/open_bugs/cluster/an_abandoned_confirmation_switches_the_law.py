"""A unit starts from disks older than a switch of law, and is held. Gateway 0's frames to the hosts
are lost for a moment. An engineer confirms there, gives up after 0.2 s, and confirms at gateway 1
without gateway 0, keeping the present law. Only a stop or a lock may outlast its sender
(docs/api.md).

--control sends nothing to gateway 0."""

import asyncio
import json
import socket

from _site import IS_CONTROL, CannotSetUp, replicas, run, say, told


async def send_and_give_up(site, body):
    address, text = site.addresses["gateway", 0], json.dumps(body)
    head = f"POST /api/v1/confirm-locks HTTP/1.1\r\nHost: {address}:8080\r\n"
    head += f"Authorization: Bearer {site.token}\r\nContent-Length: {len(text)}\r\n\r\n"
    with socket.create_connection((address, 8080)) as connection:
        if not IS_CONTROL:
            connection.sendall((head + text).encode())
        await asyncio.sleep(0.2)


async def case(trial):
    site = trial.site
    old = await site.copy_disks(*replicas(0))
    await trial.call("/laws/switch", {"turbines": [0], "law": "storm_control"})
    await asyncio.sleep(2)
    await trial.reboot(site.hosts, old)
    for gateway in (0, 1):
        await trial.row(
            0, lambda it: "behind" in it and it["whole_replicas"] == 3, "a hold", gateway
        )
    await asyncio.sleep(2)
    held = await trial.row(0)
    body = {"turbines": [0], "if_generation": [held["generation"]], "reason": "as in the logbook"}
    with site.cut(site.udp(site.gateways[:1], site.hosts)):
        await send_and_give_up(site, body)
        choice = {"keep": "present", "without_gateways": [0]}
        say(told(kept := await site.call(1, "/confirm-locks", body | choice)))
    if kept["answer"].get("confirmed") != [0]:
        raise CannotSetUp(told(kept))
    await asyncio.sleep(3)
    row = await trial.row(0)
    say(row)
    text = f"the engineer kept {held['law']}, and the turbine has {row['law']}"
    trial.demand(row["law"] == held["law"], text)
    return text


run(case, turbines=1, hosts=3)
