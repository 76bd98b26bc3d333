"""The OPC UA bridge of a site, and a trusted client of it that has logged in as the operator oli."""
import asyncio
import contextlib
import json
import os
from asyncio.subprocess import DEVNULL, PIPE
from pathlib import Path

from lab import TIDAL, CannotSetUp, need

PASSWORD = "slack water at noon"


async def start_bridge(site, *gateways):
    """Returns `async ask(verb, ...)`, as in tests/promises/opcua_client.mjs, and the bridge's process."""
    async def ask(verb, *words):
        client.stdin.write(json.dumps([verb, "oli", *words]).encode() + b"\n")
        while line := await client.stdout.readline():
            if line.startswith(b"answer "):
                return json.loads(line[7:])
        raise CannotSetUp("the OPC UA client has ended")

    async def is_listening():
        with contextlib.suppress(OSError):
            (await asyncio.open_connection("127.0.0.1", 4840))[1].close()
            return True

    state = ["--state", site.folder / "bridge"]
    await site.saved(0, "/accounts", {"name": "oli", "role": "operator", "password": PASSWORD})
    server = await asyncio.create_subprocess_exec(TIDAL, "opcua", *(gateways or ["--dir", site.site]), *state, env=os.environ | {"TIDAL_TOKEN": site.token} if gateways else None, stdout=DEVNULL, stderr=open(site.folder / "bridge.txt", "w"))
    client = await asyncio.create_subprocess_exec("node", Path("tests/promises/opcua_client.mjs"), site.folder, "opc.tcp://127.0.0.1:4840", stdin=PIPE, stdout=PIPE, stderr=DEVNULL)
    await need(is_listening, "the bridge", 90)
    await ask("login", PASSWORD)  # which is refused, but makes the client's certificate
    site.tidal("opcua", "trust", next((site.folder / "client/own/certs").glob("*.pem")), *state)
    await asyncio.sleep(1.5)
    if (answer := await ask("login", PASSWORD)) != "Good":
        raise CannotSetUp(f"the login gets {answer}")
    return ask, server


def bridges_gateway(site):
    """The one that it asks first: the other one than it last left."""
    left = [line for line in (site.folder / "bridge.txt").read_text().splitlines() if "leaving the gateway" in line]
    return int(bool(left) and site.address["g0"] in left[-1])
