#!/usr/bin/env python3
"""Each gateway reaches only three of the six hosts. Gateway 1 reaches all replicas of turbine 0, and gateway 0 none, though it hears as many
units. `tidal restart` and `tidal lock` must turn to gateway 1 for it, as `tidal set` does. With --control gateway 1 has all its links."""
import asyncio
import signal
import subprocess

from lab import IS_CONTROL, TIDAL, Site, run, send


async def main(folder):
    site = await Site(folder, turbines=12, hosts=6).up()
    own = [f"h{n}" for n in site.plan["units"][0]["hosts"]]
    others = [host for host in site.hosts if host not in own]
    await site.freeze(replicas := site.pids((0, 0), (0, 1)))
    await asyncio.sleep(1.5)
    send(replicas, signal.SIGCONT)

    def both_ways(hosts, gateway):
        return [site.udp(hosts, [gateway]), site.udp([gateway], hosts)]

    def tidal(*words):
        done = subprocess.run([TIDAL, *words, "--turbine", "0", "--dir", site.site], capture_output=True, text=True)
        return done.returncode, (done.stdout + done.stderr).split("\n")[0]

    with site.cut(*both_ways(own, "g0"), *([] if IS_CONTROL else both_ways(others, "g1"))):
        await asyncio.sleep(2)
        said = [tidal("set", "--power", "100kW"), tidal("restart"), *(tidal("lock", "--reason", "divers") for _ in range(2))]
        await asyncio.sleep(1)
        row = await site.row(0, 1)
        await site.saved(1, "/lock", {"turbines": [0], "reason": "divers"})
    return any(status for status, _ in said), f"set, restart, lock and lock gave {said}. It is then {row['state']} with run {row['run']}; gateway 1 itself saved a lock at once"


run(main)
