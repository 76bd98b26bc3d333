#!/usr/bin/env python3
"""The gateway of `tidal lock` hangs just after it has read the lock, and the command saves it through the other. The turbine is
unlocked and started. Then the first gateway wakes. A lock that was removed must stay removed. The hang follows the gateway's first
write to its disk. With --control it follows the command's end."""
import asyncio
import signal
import subprocess

from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, need, now, run, send


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    repeats = 0
    for number in (1, 2):
        await asyncio.sleep(2)
        pids = [site.pids(("gateway", each)) for each in (0, 1)]
        files = [list(site.disk(("gateway", each)).glob("a*.db-wal")) for each in (0, 1)]
        written = lambda each: [file.stat().st_mtime_ns for file in files[each]]
        before, began, first = [written(0), written(1)], now(), None
        locking = subprocess.Popen([TIDAL, "lock", "--turbine", "0", "--reason", "divers", "--dir", site.site], stdout=subprocess.DEVNULL)
        if IS_CONTROL:
            locking.wait()
        while first is None and now() - began < 5:
            first = next((each for each in (0, 1) if written(each) != before[each]), None)
        if first is None:
            raise CannotSetUp("no gateway wrote the lock")
        send(pids[first], signal.SIGSTOP)
        if await asyncio.to_thread(locking.wait) != 0:
            raise CannotSetUp("the lock was not saved")
        repeats += now() - began > 10
        await asyncio.sleep(1.5)
        await site.saved(1 - first, "/unlock", {"turbines": [0]})
        await asyncio.sleep(0.3)
        await site.saved(1 - first, "/setpoints", {"turbines": [0], "run": True})
        send(pids[first], signal.SIGCONT)
        await asyncio.sleep(3)
        locks, after = (await site.get(1 - first, "/locks"))["locks"], await site.row(0, 1 - first)
        if locks or not after["run"]:
            return True, f"in round {number}, once the gateway woke, run is {after['run']} and the locks are {locks}"
        await need(site.is_whole, "the gateway to catch up")
    if not repeats and not IS_CONTROL:
        raise CannotSetUp("the command never repeated the lock")
    return False, f"in {number} rounds the lock stayed removed; the command repeated it in {repeats}"


run(main)
