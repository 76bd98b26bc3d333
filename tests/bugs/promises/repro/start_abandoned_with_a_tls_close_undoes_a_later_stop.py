#!/usr/bin/env python3
"""As abandoned_start_on_a_used_connection_undoes_a_later_stop.py, but over TLS, as is every call from another machine. The sender closes as
Python's asyncio does: it sends TLS's close_notify, and keeps its FIN until that is answered. The turbine must stay stopped once the link has
healed. With --unlock the order is an unlock, after which its holder locks again. With --control the sender closes the socket itself."""
import asyncio
import json
import subprocess
import sys

from lab import IS_CONTROL, run
from lan import Lan

IS_UNLOCK = "--unlock" in sys.argv


async def main(folder):
    site, one = await Lan(folder, turbines=1, hosts=3).up(), {"turbines": [0]}

    def http(line, body=""):
        return (f"{line} HTTP/1.1\r\nHost: {site.address['g0']}:8080\r\nAuthorization: Bearer {site.token}\r\n"
                f"Content-Length: {len(body)}\r\n\r\n{body}").encode()

    def filter_at_gateway(script):
        with site.inside("g0"):
            subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    stop = ("/lock", one | {"reason": "divers"}) if IS_UNLOCK else ("/setpoints", one | {"run": False})
    await site.saved(1, *stop)
    reader, sender = await asyncio.open_connection(site.address["g0"], 8080, ssl=site.tls)
    sender.write(http("GET /api/v1/cycles"))
    await asyncio.sleep(0.3)
    await reader.read(65536)
    filter_at_gateway("table ip cut {\nchain c {\ntype filter hook input priority 0\ntcp dport 8080 drop\n}\n}\n")
    sender.write(http("POST /api/v1/unlock", json.dumps(one)) if IS_UNLOCK else http("POST /api/v1/setpoints", json.dumps(one | {"run": True})))
    await asyncio.sleep(1)
    sender.transport.abort() if IS_CONTROL else sender.close()
    if IS_UNLOCK:
        await site.saved(1, "/unlock", one)
    await site.saved(1, *stop)
    await asyncio.sleep(0.3)
    filter_at_gateway("delete table ip cut\n")
    await asyncio.sleep(4)
    runs, locks = (await site.row(0, 1))["run"], (await site.get(1, "/locks"))["locks"]
    return runs or (IS_UNLOCK and not locks), f"once the link had healed, run is {runs} and the locks are {locks}"


run(main)
