"""Orders that the network has held up, and idempotency keys at gateways that are cut apart."""

import asyncio
import json
import struct

from harness.async_site import outcome
from harness.launcher import MODBUS_PORT
from trials.trial import told, trial

LONGER_THAN_A_LIFETIME_S = 0.7
POWER_LIMIT, SPEED_LIMIT, RUN, RESTART = 15, 16, 17, 18


def http_order(t, gateway, path, body, key=None):
    content = json.dumps(body)
    head = f"POST /api/v1{path} HTTP/1.1\r\nHost: {t.site.http_address(gateway)}:8080\r\n"
    head += f"Authorization: Bearer {t.site.token}\r\nContent-Length: {len(content)}\r\n"
    head += f"Idempotency-Key: {key}\r\n" if key else ""
    return (head + "\r\n" + content).encode()


def modbus_write(turbine, offset, value):
    return struct.pack(">HHHBBHH", 1, 0, 6, 1, 6, 100 + 25 * turbine + offset, value)


async def held(t, port, request, meanwhile):
    """To gateway 0 this is a request that was sent at once, and that the network has held up.
    Returns all that comes back before the gateway closes the connection."""
    reader, writer = await asyncio.open_connection(t.site.addresses["gateway", 0], port)
    await meanwhile()
    await asyncio.sleep(LONGER_THAN_A_LIFETIME_S)
    writer.write(request)
    try:
        return await asyncio.wait_for(reader.read(), 5)
    except TimeoutError:
        return None
    finally:
        writer.close()


@trial("O15")
async def an_order_that_was_held_up_undoes_no_later_one(t):
    async def undoes_nothing(port, request, turbine, **later):
        answer = await held(t, port, request, lambda: t.set(turbine, 1, **later))
        row = await t.settled(turbine)
        t.demand(all(row[name] == later[name] for name in later), f"{request} undid {later}")
        t.demand(answer is not None, f"the connection stays open after {request}")

    async def over_http(path, turbine, body, later, key=None):
        request = http_order(t, 0, path, {"turbines": [turbine]} | body, key)
        await undoes_nothing(8080, request, turbine, **later)

    async def over_modbus(turbine, offset, value, **later):
        await undoes_nothing(MODBUS_PORT, modbus_write(turbine, offset, value), turbine, **later)

    low, high = {"power_limit_w": 50_000}, {"power_limit_w": 450_000}
    await asyncio.gather(
        over_http("/setpoints", 0, {"run": True}, {"run": False}),
        over_http("/setpoints", 1, high, low),
        over_http("/curtail", 2, {"percent": 90}, low),
        over_http("/setpoints", 3, high, low, key="held"),
    )
    await asyncio.gather(
        over_modbus(0, RUN, 1, run=False),
        over_modbus(1, POWER_LIMIT, 4500, power_limit_w=60_000),
        over_modbus(2, SPEED_LIMIT, 1200, speed_limit_urad_s=500_000),
        over_http("/setpoints", 3, high | {"run": False}, {"power_limit_w": 60_000}),
    )
    t.demand(not (await t.row(3))["run"], "a stop was dropped with the limit beside it")

    lift = http_order(t, 0, "/export-limit", {"limit_w": None})
    await held(t, 8080, lift, lambda: t.must("/export-limit", {"limit_w": 900_000}, 1))
    status = await t.must("/export-limit")
    t.demand(status["limit_w"] == 900_000, f"a held order lifted the export limit: {status}")

    await held(t, MODBUS_PORT, modbus_write(1, RESTART, 1), lambda: t.latch(1))
    t.demand("stop" in await t.settled(1), "a held restart lifted a later stop")


@trial("O15")
async def a_gateway_that_has_just_lost_the_hosts_lets_no_held_order_through(t):
    site, limit = t.site, {"turbines": [0], "power_limit_w": 450_000}
    for path, held_body, key, later in [
        ("/setpoints", limit, "held", limit | {"power_limit_w": 50_000}),
        ("/export-limit", {"limit_w": None}, None, {"limit_w": 900_000}),
    ]:
        reader, writer = await asyncio.open_connection(site.addresses["gateway", 0], 8080)
        await asyncio.sleep(LONGER_THAN_A_LIFETIME_S)
        with site.cut(site.udp(site.hosts, site.gateways[:1]), site.link(*site.gateways)):
            saving = asyncio.create_task(site.call(1, path, later))
            await asyncio.sleep(0.15)
            writer.write(http_order(t, 0, path, held_body, key))
            await asyncio.sleep(0.05)
        answer = await reader.read(200)
        writer.close()
        is_saved = (await saving)["status"] == 200
        t.demand(not is_saved or b" 200 " not in answer, f"{held_body} undid {later}: {answer}")
        await t.whole()


@trial("O15")
async def a_held_order_replaces_no_export_limit_that_only_another_gateway_has(t):
    site = t.site

    async def lift_on_an_old_connection(meanwhile):
        reader, writer = await asyncio.open_connection(site.addresses["gateway", 0], 8080)
        await asyncio.sleep(LONGER_THAN_A_LIFETIME_S)
        with site.cut(*meanwhile):
            if meanwhile:
                await site.call(1, "/export-limit", {"limit_w": 400_000})
            writer.write(http_order(t, 0, "/export-limit", {"limit_w": None}))
            answer = await reader.read(200)
        writer.close()
        return answer

    await t.must("/export-limit", {"limit_w": 1_500_000, "ramp_w_s": 10_000_000})
    answer = await lift_on_an_old_connection([])
    t.demand(b" 200 " in answer, f"with no fault and no other order, it got {answer}")
    answer = await lift_on_an_old_connection(
        [site.udp(site.gateways[1:], site.hosts), site.link(*site.gateways)]
    )
    t.demand(b" 409 " in answer, f"beside a gateway that could not be asked, it got {answer}")


@trial("O15")
async def a_lasting_connection_is_refused_only_after_anothers_change(t):
    reader, writer = await asyncio.open_connection(t.site.addresses["gateway", 0], MODBUS_PORT)
    await asyncio.sleep(LONGER_THAN_A_LIFETIME_S)
    await t.set(0, 1, speed_limit_urad_s=900_000)
    for offset, value in (POWER_LIMIT, 3000), (RUN, 0), (POWER_LIMIT, 4000), (RUN, 1):
        writer.write(request := modbus_write(0, offset, value))
        answer = await reader.read(100)
        t.demand(answer == request, f"writing {value} at offset {offset} got {answer}")
    writer.close()
    row = await t.settled(0)
    t.demand(row["run"] and row["power_limit_w"] == 400_000, f"it shows {row}")


@trial("O2")
async def one_key_saves_one_body_at_gateways_that_are_cut_apart(t):
    async def send(gateway, turbines, key):
        await asyncio.sleep(t.draw.choice([0, 0, 0.02, 0.3]))
        body = {"turbines": turbines, "power_limit_w": t.watts()}
        return await t.site.call(gateway, "/setpoints", body, key=key)

    saved = 0
    for turn, split in enumerate([([1], [2]), ([0], [3]), ([3, 1], [2, 0])]):
        for gateway in 0, 1:
            await t.must("/setpoints", {"turbines": [0], "power_limit_w": 1}, gateway,
                         key=f"together {turn} {gateway}")
        with t.site.cut(t.site.link(*t.site.gateways)):
            await asyncio.sleep(t.draw.uniform(0, 1.5))
            calls = await asyncio.gather(*(send(g, split[g], f"apart {turn}") for g in (0, 1)))
        rows = [await t.settled(0), *[await t.row(turbine) for turbine in (1, 2, 3)]]
        applied = [
            call for call in calls
            if any(row["power_limit_w"] == call["body"]["power_limit_w"] for row in rows)
        ]
        t.demand(len(applied) < 2, f"both applied: {told(calls[0])}; {told(calls[1])}")
        saved += sum(outcome(call) == "saved" for call in calls)
        await t.whole()
        await asyncio.sleep(1)
    t.demand(saved > 0, "no gateway that was alone could use a key")
