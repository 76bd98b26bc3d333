"""One host's disk that can be read but not synced must stop no turbine.

Host 0 is drained to the spare and undrained, all in good order. Later host 1's syncs fail, and
the site is stopped and started in good order. With --control there was no drain, and the disk
fails just the same.

Needs: FUSE, and libfuse3-dev.
"""

import asyncio
import subprocess

from _faults import Disk
from _site import CannotSetUp, need, new_site, run_case, until


async def case(control):
    site = new_site(spares=1)
    disk = Disk(site.home(("host", 1)))
    await site.up()
    for verb in [] if control else ["drain", "undrain"]:
        if await asyncio.to_thread(site.exit_status_of, verb, 0):
            raise CannotSetUp(f"the {verb} failed")
        await asyncio.sleep(3)
    await need(site.is_whole, "all replicas")
    disk.fail_syncs()
    await asyncio.to_thread(site.stop)
    site.switch_on()

    async def runs():
        rows = await site.rows()
        return rows and all(row["state"] in ("starting", "generating") for row in rows)

    has_started = await until(runs, 20, 0.2)
    rows = await site.rows()
    print(
        subprocess.run(
            site.command("status", "--turbine", 0), capture_output=True, text=True
        ).stdout
    )
    return (
        not has_started,
        (
            "with all three replicas up, the turbines are"
            f" {[(row['state'], row.get('hold', {}).get('reason')) for row in rows]}"
        ),
    )


run_case(case)
