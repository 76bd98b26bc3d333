#!/usr/bin/env python3
"""docs/operations.md, "Turbines that await their locks". After a power cut the first gateway starts on a disk whose syncs hang. The
second stays away (with --peer it is up and well). The engineer runs `tidal confirm-locks`, `tidal account trust`, and the first again.
The turbine must then no longer await its locks. With --control the disk is well."""
import asyncio
import subprocess
import sys

from lab import IS_CONTROL, PLANT, Site, need, run


async def main(folder):
    site, said = await Site(folder, turbines=1, hosts=3, preload=True).up(), []

    async def is_back():
        return (await site.row(0)).get("whole_replicas") == 3

    async def tidal(*words):
        done = await asyncio.to_thread(subprocess.run, ["timeout", "20", site.program, *words, "--dir", site.site], capture_output=True, text=True)
        said.append((words[0], done.returncode, (done.stdout + done.stderr).strip()))
        return done.returncode == 0

    await asyncio.sleep(1)
    await site.kill()
    with site.skewed("sync", 0 if IS_CONTROL else 1000, "g0"):
        site.start(*site.hosts, PLANT, "g0", *["g1"] * ("--peer" in sys.argv))
        await need(is_back, "the cold start")
        await asyncio.sleep(5)
        confirm = "confirm-locks", "--all", "--reason", "permits checked"
        if not await tidal(*confirm):
            await tidal("account", "trust")
            await tidal(*confirm)
        waits = (await site.row(0)).get("awaits_locks")
    return waits, f"awaits_locks is {waits} after {said}"


run(main)
