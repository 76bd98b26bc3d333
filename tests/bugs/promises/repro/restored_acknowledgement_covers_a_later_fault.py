#!/usr/bin/env python3
"""A replica dies, its alarm is acknowledged, and a backup is taken. The replica returns, and both gateways lose their disks. They see
all well for 12 s, another replica dies, and the ledgers are restored. Nobody has acknowledged that second fault, so it must be an
unacknowledged alarm. With --control nothing is restored."""
import asyncio
import signal

from lab import IS_CONTROL, Site, need, run, send


async def main(folder):
    site = await Site(folder, turbines=12, hosts=6).up()

    async def active():
        listed = (await site.get(0, "/alarms"))["alarms"]
        return [(one["id"], one["state"]) for one in listed if one["kind"] == "replica_down" and one["turbines"] == [0] and one["active"]]

    await site.freeze(first := site.pids((0, 0)))
    ((name, _),) = await need(active, "the first alarm")
    await site.saved(0, f"/alarms/{name}/acknowledge", {})
    site.tidal("backup", folder / "backup", "--dir", site.site)
    send(first, signal.SIGCONT)
    await site.kill(*site.gateways)
    site.write_disks({("gateway", 0): {}, ("gateway", 1): {}})
    site.start(*site.gateways)
    await need(site.is_whole, "the gateways")
    await asyncio.sleep(12)
    await site.freeze(site.pids((0, 1)))
    before = await need(active, "the second alarm")
    if not IS_CONTROL:
        site.tidal("restore", folder / "backup", "--ledgers", "--dir", site.site)
    await asyncio.sleep(4)
    after = await active()
    return [state for _, state in after] != ["unacknowledged"], f"the second fault was {before}, and is now {after}"


run(main)
