"""After a power cut with warning, one gateway's disk comes back intact, but read-only. Both
gateways are up, hear the units and can read their disks, and no export limit was ever set. The farm
must start by itself.

--control leaves the disk writable."""

import asyncio
import ctypes
import subprocess
import sys

from _site import IS_CONTROL, Broken, run, say, until

CLONE_NEWNS = 0x20000
if (
    ctypes.CDLL(None).unshare(CLONE_NEWNS)
    or subprocess.run(["mount", "--make-rprivate", "/"]).returncode
):
    print("NOT SET UP: needs a mount namespace")
    sys.exit(2)


async def case(t):
    site = t.site
    data = site.home(("gateway", 1)) / "data"

    async def has_started():
        rows = await site.rows(0)
        return rows and all(row["state"] in ("starting", "generating") for row in rows)

    await asyncio.sleep(1)
    await site.warn_plant()
    await site.switch_off()
    subprocess.run(["mount", "--bind", "-o", "rw" if IS_CONTROL else "ro", data, data], check=True)
    try:
        site.switch_on()
        if await until(has_started, 25):
            return "the farm started by itself"
        row = await t.row(0, gateway=1)
        say(row)
        say([(await site.get(gateway, "/gateways"))["ledger"] for gateway in (0, 1)])
        status, _ = await t.tidal("confirm-locks", "--all", "--reason", "permits checked")
        raise Broken(
            f"after 25 s the turbines are {row['state']}, with awaits_export_limit "
            f"{row.get('awaits_export_limit')}, "
            f"and confirm-locks exits with {status}"
        )
    finally:
        await site.switch_off()
        subprocess.run(["umount", "--lazy", data])


run(case, turbines=4)
