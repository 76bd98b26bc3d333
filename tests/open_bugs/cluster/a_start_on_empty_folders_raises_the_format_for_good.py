"""A site of the last release runs this build, still in format 12. Its hosts and plant start once
without their data disks, and the turbines are held. Nobody confirms them, and the right disks come
back. The site must stay in format 12 until `tidal raise-format` (G6, docs/operations.md).

--control restarts them on their own disks.

Needs: the release 3bddfc9d in TIDAL_3BDDFC9D.
"""

import asyncio
import os
import shutil
from pathlib import Path

from _site import IS_CONTROL, PLANT, run, say


async def case(trial):
    site = trial.site
    older, newer = Path(os.environ["TIDAL_3BDDFC9D"], "tidal").absolute(), site.tidal
    machines = [PLANT, *site.hosts]

    async def shut_down(*more):
        for machine in [*machines, *more]:
            await site.shut_down(machine)

    await shut_down(*site.gateways)
    for machine in site.addresses:
        shutil.rmtree(site.home(machine) / "data")
    site.tidal = older
    await site.up()
    await trial.set(0, power_limit_w=100_000)
    await asyncio.sleep(1)
    await shut_down(*site.gateways)
    site.tidal = newer
    await site.up()
    say("upgraded:", (await trial.must("/hosts"))["formats"])

    await shut_down()
    unmounted = [] if IS_CONTROL else [site.home(machine) for machine in machines]
    for home in unmounted:
        (home / "data").rename(home / "right")
    site.switch_on(*machines)
    await asyncio.sleep(4)
    say("meanwhile:", [row["state"] for row in await site.rows()])
    await shut_down()
    for home in unmounted:
        shutil.rmtree(home / "data")
        (home / "right").rename(home / "data")
    site.switch_on(*machines)
    await trial.whole()
    await asyncio.sleep(3)

    formats = (await trial.must("/hosts"))["formats"]
    words = "upgrade", "--check", "--config", site.site / "array.toml"
    status, answer = await trial.tidal(*words, program=older)
    say(answer)
    text = f"with no raise, the formats are {formats}; a rollback's check exits with {status}"
    trial.demand([one["format"] for one in formats] == [12], text)
    return text


run(case, turbines=2, hosts=3)
