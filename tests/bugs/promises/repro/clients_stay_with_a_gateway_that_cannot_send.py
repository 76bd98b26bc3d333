#!/usr/bin/env python3
"""What one gateway sends to the hosts is lost, and it still hears them. The other gateway is sound. `tidal lock` and
`tidal export-limit` must turn to that one, and with --bridge so must the writes of the OPC UA bridge. With --control the
cut is both ways."""
import asyncio
import subprocess
import sys

from bridge import bridges_gateway, start_bridge
from lab import IS_CONTROL, TIDAL, Site, run


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    ask = (await start_bridge(site))[0] if "--bridge" in sys.argv else None
    first = [f"g{bridges_gateway(site) if ask else 0}"]

    def tidal(*words):
        return subprocess.run([TIDAL, *words, "--dir", site.site], capture_output=True).returncode

    with site.cut(site.udp(first, site.hosts), *[site.udp(site.hosts, first)] * IS_CONTROL):
        await asyncio.sleep(4)
        if ask:
            writes = [await ask("write", "Turbine/0/PowerLimit", 100 + n) for n in range(12)]
            return "Good" not in writes, f"12 writes got {set(writes)}"
        locks = [tidal("lock", "--turbine", "0", "--reason", "divers") for _ in range(8)]
        runs = (await site.row(0, 1))["run"]
        limits = [tidal("export-limit", "100kW") for _ in range(2)]
        other = await site.call(1, "/lock", {"turbines": [1], "reason": "divers"})
    return 0 not in locks, (f"`tidal lock` exits with {locks}, and run is {runs}; `tidal export-limit` exits with {limits}; "
                            f"a lock at the other gateway gets {other['status']}")


run(main)
