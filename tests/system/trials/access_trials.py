"""Who may do what, and what strangers can do."""

import asyncio
import itertools
import json
import re
from pathlib import Path

from harness.async_site import outcome
from harness.launcher import GATEWAYS, ROOT
from trials.trial import PASSWORD, Trial, holders, told, trial

PUBLIC = {"GET /gateways", "POST /session"}  # and three outside /api/v1
OWN_AFFAIRS = "/session", "/tokens"
FOR_ENGINEERS = "/accounts", "/trust", "/ledgers", "/webhook", "/laws", "/parameters", "/hosts", "/places", "/format", "/turbines", "/confirm-locks"
STOP = {"turbines": [0], "run": False}


def routes():
    for path, methods in json.loads((ROOT / "spec/openapi.json").read_text())["paths"].items():
        for method in methods.keys() & {"get", "post", "put", "patch", "delete"} if path.startswith("/api/v1") else ():
            yield method.upper(), re.sub(r"\{\w+\}", "0", path.removeprefix("/api/v1").replace("{ledger}", "accounts"))


def request(t, gateway, line, headers="", body=b""):
    host = "" if "Host:" in headers else f"Host: {t.site.addresses['gateway', gateway]}:8080\r\n"
    return f"{line} HTTP/1.1\r\n{host}{headers}Content-Length: {len(body)}\r\n\r\n".encode() + body


async def demand_ended(t, *tokens):
    for gateway in (0, 1):
        for token in tokens:
            t.demand((use := await t.call("/session", gateway=gateway, token=token))["status"] == 401, told(use))


@trial("C1 C13")
async def each_role_may_do_only_what_is_listed(t):
    viewer, operator = await t.user("vic", "viewer"), await t.user("oli", "operator")
    await t.shake(GATEWAYS)
    for method, path in routes():
        body = None if method in ("GET", "DELETE") else {}
        if f"{method} {path}" not in PUBLIC and path != "/demo/faults":
            t.demand((call := await t.call(path, body, method=method, token="guess"))["status"] == 401, told(call))
        if method != "GET" and not path.startswith((*OWN_AFFAIRS, "/demo")) or path.startswith(("/accounts", "/ledgers")):
            for token in [viewer] + [operator] * path.startswith(FOR_ENGINEERS):
                t.demand((call := await t.call(path, body, method=method, token=token))["status"] == 403, told(call))
    t.demand(await t.raw(0, request(t, 0, "GET /metrics")) == 401, "/metrics needs no token")
    t.demand((call := await t.call("/demo/faults", {"fault": "kill_leader", "turbine": 0}))["status"] == 404, told(call))


@trial("C3 T4")
async def a_logout_ends_the_session_at_gateways_that_are_apart(t):
    state, file = t.site.folder / "state", t.site.folder / "password"
    await t.user("ada", "operator")
    file.write_text(PASSWORD)
    await t.command("login", "ada", "--password-file", file, XDG_STATE_HOME=str(state))
    token = json.loads((state / "tidal/session.json").read_text())["token"]
    with t.site.cut(t.site.link(*GATEWAYS)):
        await t.command("logout", where=[], XDG_STATE_HOME=str(state))
        await demand_ended(t, token)


@trial("C4 C3")
async def a_token_has_no_more_than_its_owner(t):
    session = await t.user("oli", "operator")
    higher = await t.call("/tokens", {"name": "higher", "role": "engineer"}, token=session)
    t.demand(higher["answer"].get("role") != "engineer", told(higher))
    wish = {"name": "scada", "role": "operator", "nonce": f"{t.draw.getrandbits(128):032x}"}
    token = (await t.must("/tokens", wish, 0, token=session))["token"]
    await t.shake(GATEWAYS)
    await t.call("/tokens", wish, 1, token=session)
    listed = await t.call("/tokens", token=session)
    t.demand([one["name"] for one in listed["answer"]["tokens"]].count("scada") == 1, told(listed))
    t.demand((child := await t.call("/tokens", {"name": "child"}, token=token))["status"] == 403, told(child))
    old = await t.snapshot()
    await t.must("/accounts/oli", {"role": "viewer"}, method="PATCH")
    await t.shake(GATEWAYS, old)
    for gateway in (0, 1):
        t.demand((order := await t.call("/setpoints", STOP, gateway, token=token))["status"] in (401, 403), told(order))
    await t.must("/accounts/oli", method="DELETE")
    await t.shake(GATEWAYS, old)
    await demand_ended(t, session, token)
    await t.user("oli", "engineer")
    await demand_ended(t, session, token)


@trial("C4 C2")
async def a_new_password_ends_the_other_sessions(t):
    login = {"name": "ada", "password": PASSWORD}
    own, other = await t.user("ada", "engineer"), (await t.must("/session", login))["token"]
    token = (await t.must("/tokens", {"name": "scada"}, token=own))["token"]
    old = await t.snapshot()
    await t.must("/session/password", {"password": PASSWORD, "new_password": "the ebb after midnight"}, token=own)
    await t.shake(GATEWAYS, old)
    await demand_ended(t, other, token)
    for gateway in (0, 1):
        t.demand((use := await t.call("/session", gateway=gateway, token=own))["status"] == 200, told(use))
        t.demand((again := await t.call("/session", login, gateway))["status"] == 401, told(again))


@trial("C3")
async def a_gateway_that_wakes_honours_no_removed_account(t):
    session, gateway = await t.user("ada", "engineer"), t.gateway()
    await t.must("/session", gateway=gateway, token=session)
    async with t.paused(("gateway", gateway)):
        await asyncio.sleep(t.draw.choice([0.7, 3, 11]))
        await t.call("/accounts/ada", gateway=1 - gateway, method="DELETE")
        await t.must("/status", gateway=1 - gateway)
        t.demand((use := await t.call("/session", gateway=1 - gateway, token=session))["status"] == 401, told(use))
        uses = [asyncio.create_task(t.site.call(gateway, "/setpoints", STOP, token=session)) for _ in range(5)]
        await asyncio.sleep(0.1)
    for use in await asyncio.gather(*uses):
        t.demand(use["status"] in (0, 401, 503) and outcome(use) != "saved", told(use))


async def demand_an_unwitnessed_stop(t: Trial, gateway: int, call: dict) -> None:
    """That reason is given only for what two of the unit's disks have."""
    one = call["answer"].get("results", [{}])[0]
    t.demand((one.get("outcome"), one.get("reason")) == ("unknown", "unwitnessed"), told(call))
    await t.row(one.get("turbine", 0), lambda row: row.get("run") is False, "the stop", gateway)


async def stop_by_command_unwitnessed(t: Trial, gateway: int, turbine: int) -> None:
    status, text = await t.tidal("set", "--turbine", turbine, "--stop")
    t.demand(status == 1 and "it was applied" in text, f"`tidal set --stop` exits with {status}: {text}")
    await t.row(turbine, lambda row: row.get("run") is False, "the stop", gateway)


@trial("C8")
async def the_site_token_stops_turbines_with_no_disk_and_no_peer(t):
    gateway = t.gateway()
    noise = {name: t.draw.randbytes(9000) for name in t.site.read_disk(("gateway", gateway))}
    await t.reboot(GATEWAYS, {("gateway", gateway): t.draw.choice([{}, noise])}, stay_down=[("gateway", 1 - gateway)])
    await t.row(0, gateway=gateway)
    with t.site.failing_disks(("gateway", gateway)):
        for turbine, key in (0, None), (1, "stop"):
            stop = await t.site.call(gateway, "/setpoints", STOP | {"turbines": [turbine]}, key=key)
            await demand_an_unwitnessed_stop(t, gateway, stop)
        await stop_by_command_unwitnessed(t, gateway, 2)


@trial("C9")
async def secrets_are_hashed_and_guessing_locks_nobody_out(t):
    session = await t.user("ada", "engineer")
    token = (await t.must("/tokens", {"name": "scada"}, token=session))["token"]
    gateway = t.gateway()
    login = lambda password: request(t, gateway, "POST /api/v1/session", body=json.dumps({"name": "ada", "password": password}).encode())
    statuses = [await t.raw(gateway, login(f"a wrong password {n}"), "127.7.0.1") for n in range(12)]
    t.demand(statuses.count(401) <= 6 and 429 in statuses, f"twelve guesses get {statuses}")
    t.demand((status := await t.raw(gateway, login(PASSWORD), "127.7.0.2")) == 201, f"a login from elsewhere gets {status}")
    await t.tidal("backup", t.site.folder / "backup")
    for file in filter(Path.is_file, t.site.folder.rglob("*")):
        content = file.read_bytes()
        t.demand(not any(secret.encode() in content for secret in (PASSWORD, "a wrong password", session, token)), f"{file} holds a secret")


@trial("C10")
async def foreign_origins_and_rebound_names_are_refused(t):
    bearer, stop = f"Authorization: Bearer {t.site.token}\r\n", json.dumps(STOP).encode()
    for header, refusal in ("Origin: http://evil.example\r\n", 403), ("Origin: null\r\n", 403), ("Host: evil.example:8080\r\n", 421):
        status = await t.raw(gateway := t.gateway(), request(t, gateway, "POST /api/v1/setpoints", bearer + header, stop))
        t.demand(status == refusal and (await t.settled(0))["run"], f"with {header.strip()} a stop gets {status}")


@trial("C12")
async def hostile_clients_shut_nobody_out(t):
    gateway = t.gateway()
    pids, head = t.site.running(("gateway", gateway)), request(t, gateway, "POST /api/v1/session").split(b"Content-Length")[0]
    chunked = head + b"Transfer-Encoding: chunked\r\n\r\n"
    attacks = [head, head + b"X: " + b"x" * 70_000, head + b"Content-Length: 9999999\r\n\r\n" + b"[" * 400_000,
               request(t, gateway, "POST /api/v1/session", body=b"[" * 200_000), t.draw.randbytes(3000),
               chunked + b"0\r\nX: " + b"x" * 70_000 + b"\r\n\r\n", chunked + b"f" * 100_000]
    crowd = [asyncio.create_task(t.raw(gateway, attack, f"127.7.{n % 3}.1")) for n, attack in enumerate([head] * 950 + attacks * 5)]
    for _ in range(6):
        await asyncio.sleep(0.4)
        stop = request(t, gateway, "POST /api/v1/setpoints", f"Authorization: Bearer {t.site.token}\r\n", json.dumps(STOP).encode())
        t.demand((status := await t.raw(gateway, stop)) == 200, f"a stop on a new connection gets {status}")
    t.demand(t.site.running(("gateway", gateway)) == pids, "the gateway died")
    for one in crowd:
        one.cancel()


@trial("C3")
async def a_revocation_ends_a_stream_that_is_open(t):
    token, gateway = await t.must("/tokens", {"name": "wall"}), t.gateway()
    reader, writer = await asyncio.open_connection(t.site.addresses["gateway", gateway], 8080, limit=2**22)
    writer.write(request(t, gateway, "GET /api/v1/stream", f"Authorization: Bearer {token['token']}\r\n"))
    await reader.readuntil(b"turbines")
    await t.must(f"/tokens/{token['id']}", method="DELETE")
    done, _ = await asyncio.wait([asyncio.create_task(reader.read())], timeout=3)
    writer.close()
    t.demand(done, "the stream goes on 3 s after its token was revoked")


@trial("C3 G9 L1")
async def a_new_site_token_ends_the_old_ones_tokens(t):
    site, old = t.site, t.site.token
    token, session = (await t.must("/tokens", {"name": "thief", "role": "engineer"}))["token"], await t.user("ada", "engineer")
    await t.lock(0, token)
    await t.command("backup", site.folder / "backup")
    (site.site / "gateway.token").unlink()
    site.edit_config()
    for machine in site.addresses:
        site.deploy(machine)
    await t.reboot(GATEWAYS)
    await t.whole()
    await demand_ended(t, old, token)
    await t.must("/session", token=session)
    await t.reboot(list(site.addresses), {node: {} for node in site.nodes_on(*site.addresses)})
    await t.whole()
    await t.command("restore", site.folder / "backup", "--setpoints", "--ledgers")
    await demand_ended(t, old, token)
    t.demand(len(holders(row := await t.settled(0))) == 1, f"the token's lock is not in {row}")


@trial("L5 C1")
async def nobody_poses_as_a_locks_holder(t):
    """Not by an account's name, a token's name, or a lock in the holder's name."""
    body, ann = {"turbines": [0], "reason": "mine"}, await t.user("ann", "operator")
    await t.lock(0, ann)
    await t.lock(0)
    await t.lock(0, (await t.must("/tokens", {"name": "crane", "role": "operator"}))["token"])
    before, eve = (await t.settled(0))["locks"], await t.user("eve", "operator")
    await t.must("/accounts/ann", method="DELETE")
    posers = [eve]
    for name in "ann", "Ann", "ann ", "site token", "token crane", "crane":
        if (await t.call("/accounts", {"name": name, "role": "operator", "password": PASSWORD}))["status"] in (200, 201):
            posers.append((await t.must("/session", {"name": name, "password": PASSWORD}))["token"])
        made = await t.call("/tokens", {"name": name, "role": "operator"}, token=eve)
        posers += [made["answer"]["token"]] if made["status"] == 201 else []
    await t.shake(GATEWAYS)
    for token in posers:
        await t.call("/unlock", body, token=token)
        for path, lock in itertools.product(["/lock", "/unlock"], before):
            await t.call(path, body | {"holder": lock["holder"]}, token=token)
    after = (await t.settled(0)).get("locks", [])
    t.demand(all(lock in after for lock in before), f"the locks {before} have become {after}")


@trial("C8 P12", controlled=True)
async def a_gateway_that_starts_on_a_hung_disk_takes_stops(t):
    with t.site.skewed("sync", 600, *GATEWAYS):
        await t.reboot(GATEWAYS, {node: {} for node in t.site.nodes_on(*GATEWAYS) if t.draw.random() < 0.5})
        await asyncio.sleep(3)
        for gateway in (0, 1):
            await demand_an_unwitnessed_stop(t, gateway, await t.site.call(gateway, "/setpoints", STOP))
            lock = await t.site.call(gateway, "/lock", {"turbines": [2 + gateway], "reason": "divers"})
            await demand_an_unwitnessed_stop(t, gateway, lock)
            await t.row(2 + gateway, lambda row: row.get("locks"), "the lock", gateway)
        await stop_by_command_unwitnessed(t, 0, 1)
