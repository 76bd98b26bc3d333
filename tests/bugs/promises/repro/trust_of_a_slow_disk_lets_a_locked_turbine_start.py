#!/usr/bin/env python3
"""P8, L1, C2. A lock and a token are saved. The site loses power; the hosts and the plant come back on disks from before the lock, and
one gateway on its intact disk, whose syncs take 2 s. The engineer does as the command line says: confirm-locks, account trust,
confirm-locks. The gateway's own disk has the lock, so the turbine must not run, and the token must not be called invalid.
With --control the disk is fast."""
import asyncio
import subprocess

from lab import IS_CONTROL, PLANT, Site, need, run


async def main(folder):
    site, said = await Site(folder, turbines=1, hosts=3, preload=True).up(), []

    async def is_back():
        return (await site.row(0)).get("whole_replicas") == 3

    async def tidal(*words):
        done = await asyncio.to_thread(subprocess.run, ["timeout", "60", site.program, *words, "--dir", site.site], capture_output=True, text=True)
        said.append((words[0], done.returncode, (done.stdout + done.stderr).strip()))
        return done.returncode == 0

    await asyncio.sleep(1)
    old = await site.copy_disks(*site.nodes_on(*site.hosts, PLANT))
    await site.saved(0, "/lock", {"turbines": [0], "holder": "cyd", "reason": "divers"})
    token = (await site.saved(0, "/tokens", {"name": "scada", "role": "operator"}))["answer"]["token"]
    await asyncio.sleep(0.3)
    await site.kill()
    site.write_disks(old)
    with site.skewed("sync", 0 if IS_CONTROL else 2, "g0"):
        site.start(*site.hosts, PLANT, "g0")
        await need(is_back, "the cold start")
        await asyncio.sleep(4)
        confirm = "confirm-locks", "--all", "--reason", "the other gateway has no lock of its own"
        if not await tidal(*confirm) or IS_CONTROL:
            await tidal("account", "trust")
            await tidal(*confirm)
        status, states = (await site.call(0, "/cycles", token=token))["status"], []
        for _ in range(60):
            states.append((await site.row(0)).get("state"))
            await asyncio.sleep(0.5)
    seen = {state: states.count(state) / 2 for state in states}
    return bool({"starting", "generating"} & set(seen)) or status == 401, f"seconds in each state: {seen}; the token got {status}; {said}"


run(main)
