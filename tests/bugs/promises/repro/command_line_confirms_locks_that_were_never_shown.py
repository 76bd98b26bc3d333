#!/usr/bin/env python3
"""A site in format 10 has a lock that only one gateway recorded. It comes back with older disks, and without that
gateway and one host. `tidal status` gives the missing replica as the only reason, and a command that forces the cold
start. The missing host boots before the engineer has typed that command. The engineer was never shown the wait for
the locks, so the turbine must not generate. With --control the host stays away."""
import asyncio
import re
import subprocess

from lab import IS_CONTROL, PLANT, TIDAL, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up(TIDAL_ACT_AS_OLDER_BUILD="1")

    def tidal(*words):
        done = subprocess.run([TIDAL, *words, "--dir", site.site], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        print(f"$ tidal {' '.join(words)}\n{done.stdout}exit {done.returncode}", flush=True)
        return done

    def is_blocked_by(reason):
        async def condition():
            return (await site.row(0)).get("hold", {}).get("reason") == reason
        return condition

    await asyncio.sleep(1.5)
    disks = await site.copy_disks(*site.nodes_on(*site.hosts, PLANT))
    for machine in site.address:
        await site.kill(machine)
        site.start(machine)
        await asyncio.sleep(0.5)
        await need(site.is_whole, f"{machine} to rejoin")
    await site.kill("g0")
    await site.saved(1, "/lock", {"turbines": [0], "reason": "divers"})
    await site.kill()
    site.write_disks(disks)
    site.start(*site.hosts[:2], PLANT, "g0")
    await asyncio.sleep(7)
    await need(is_blocked_by("replica_missing"), "the block")
    shown = tidal("status", "--turbine", "0").stdout
    command = re.search(r"force-cold-start\s+--turbine\s+\S+\s+--generation\s+\d+\s+--revision\s+\d+", shown).group().split()
    if not IS_CONTROL:
        site.start(site.hosts[2])
        await need(is_blocked_by("locks_unconfirmed"), "the host to boot")
    status = tidal(*command).returncode
    await asyncio.sleep(8)
    power_w = await site.mean_power_w(2)
    return power_w > 1000, f"the command exited with {status}, and the locked turbine made {power_w / 1000:.0f} kW"


run(main)
