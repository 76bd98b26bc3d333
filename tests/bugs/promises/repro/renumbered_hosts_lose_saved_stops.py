#!/usr/bin/env python3
"""Every turbine has a saved stop. Host 0 dies. An engineer deletes its section from array.toml and adds the new machine after the last
host, so every other machine gets its neighbour's number. Either `tidal init` refuses that, or after the site's next start every stop must
still be in force. With --control the new address takes the old one's place."""
import asyncio
import re
import subprocess

from lab import IS_CONTROL, TIDAL, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=8, hosts=6).up()
    await site.saved(0, "/setpoints", {"turbines": "all", "run": False})
    await asyncio.sleep(2)
    await site.kill("h0")
    kept, new = [site.address[host] for host in site.hosts[1:]], "127.9.1.99"
    addresses = [new, *kept] if IS_CONTROL else [*kept, new]
    config, each = site.site / "array.toml", iter(addresses)
    config.write_text(re.sub(r'(?m)^address = "127\.9\.1\.\d+"', lambda _: f'address = "{next(each)}"', config.read_text()))
    init = subprocess.run([TIDAL, "init", site.site], capture_output=True, text=True)
    if init.returncode:
        return False, f"the edit is refused: {init.stderr}"
    for machine in sorted(site.services, reverse=True):  # the plant first, so that no stop latches
        await site.terminate(machine)
    site.address |= dict(zip(site.hosts, addresses))  # as the new inventory says
    site.start()
    await need(site.rows, "the gateway")
    await asyncio.sleep(10)
    rows = await site.rows()
    lost = [row["turbine"] for row in rows if row.get("run") is not False]
    holds = [(await site.row(turbine)).get("hold") for turbine in lost[:1]]
    return lost, f"init warned: {'CHANGED' in init.stdout}; turbines {lost} have lost their stop: {[row['state'] for row in rows]} {holds}"


run(main)
