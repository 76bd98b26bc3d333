#!/usr/bin/env python3
"""Every turbine has a saved stop. An engineer edits array.toml for three more hosts and a second plant. `tidal init` takes that, and says
to stop the whole array and deploy, which the engineer does. Either the edit is refused, or every stop must still be in force. With
--zones the edit only gives the hosts zones. With --control it only changes the timing."""
import asyncio
import subprocess
import sys

from lab import IS_CONTROL, TIDAL, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=8, hosts=6).up()
    await site.saved(0, "/setpoints", {"turbines": "all", "run": False})
    await asyncio.sleep(2)
    config = site.site / "array.toml"
    text = config.read_text()
    if IS_CONTROL:
        text = text.replace("ride_through_ms = 500", "ride_through_ms = 400")
    elif "--zones" in sys.argv:
        for zone in "aabbcc":
            text = text.replace('zone = ""', f'zone = "{zone}"', 1)
    else:
        site.address |= {"p1": "127.9.9.2"} | {f"h{n}": f"127.9.1.{n + 1}" for n in (6, 7, 8)}
        text += "".join(f'\n[[host]]\naddress = "127.9.1.{n}"\nfirst_port = 20000\n' for n in (7, 8, 9))
        text += '\n[[plant]]\naddress = "127.9.9.2"\nfirst_port = 22000\n'
    config.write_text(text)
    init = subprocess.run([TIDAL, "init", site.site], capture_output=True, text=True)
    if init.returncode:
        return False, "the edit is refused"
    for machine in sorted(site.services, reverse=True):  # the plant first, so that no stop latches
        await site.terminate(machine)
    site.start()
    await need(site.rows, "the gateway")
    await asyncio.sleep(15)
    rows = await site.rows()
    lost = [row["turbine"] for row in rows if row.get("run") is not False]
    return lost, f"turbines {lost} have lost their stop: {[(row['state'], row.get('power_w')) for row in rows]}"


run(main)
