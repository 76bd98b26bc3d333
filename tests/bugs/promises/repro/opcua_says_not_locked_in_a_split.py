#!/usr/bin/env python3
"""The network splits: the bridge's gateway is left with one host, and the rest of the site goes on. A turbine is
locked there. OPC UA must not give Locked = false as Good. With --control there is no split."""
import asyncio
import contextlib
import subprocess

from bridge import PASSWORD, bridges_gateway, start_bridge
from lab import IS_CONTROL, Site, run

READ = """
import { clientIn, logIn } from "./opcua/test/rig.js";
const client = await clientIn(process.argv[1]);
await client.connect("opc.tcp://127.0.0.1:4840");
const session = await logIn(client, "oli", process.argv[2]);
for (const tag of ["Locked", "Run"]) {
  const { statusCode, value } = await session.read({ nodeId: session.id(`Turbine/0/${tag}`) });
  console.log(`${tag}=${value.value}/${statusCode.name}`);
}
process.exit(0);
"""


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    await start_bridge(site)
    first = bridges_gateway(site)
    few = [f"g{first}", "h0"]
    rest = [one for one in site.address if one not in few]
    with contextlib.nullcontext() if IS_CONTROL else site.cut(site.udp(few, rest), site.udp(rest, few), site.link("g0", "g1")):
        await asyncio.sleep(2)
        lock = await site.saved(1 - first, "/lock", {"turbines": [0], "reason": "divers"})
        await asyncio.sleep(5)
        words = ["node", "--input-type=module", "-e", READ, folder / "client", PASSWORD]
        read = [line for line in subprocess.run(words, capture_output=True, text=True).stdout.split() if line.startswith(("Locked=", "Run="))]
        locks = await site.get(first, "/locks")
    return read[0] == "Locked=false/Good", f"5 s after the lock was saved (confirmed: {lock['answer']['results'][0]['confirmed']}), OPC UA reads {read}; /locks at the same gateway gives {locks}"


run(main)
