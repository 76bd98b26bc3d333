"""A change of the ratings, made while the whole site is switched off."""

import asyncio
import re
import shutil

from trials.trial import trial


@trial("P3")
async def a_changed_rating_holds_or_says_why_not(t):
    site, config = t.site, t.site.site / "array.toml"

    async def rate(old_w, new_w):
        await asyncio.sleep(1)
        await site.switch_off()
        text = config.read_text().replace(f"power_w = {old_w}", f"power_w = {new_w}")
        config.write_text(re.sub(r"torque_nm = \d+", f"torque_nm = {new_w * 83 // 5000}", text))
        said = await t.command("init", site.site, where=[])
        for machine in site.addresses:
            site.deploy(machine)
        site.switch_on()
        await t.whole()
        return said

    said = await rate(500_000, 450_000)
    t.demand("HIGHER" not in said, said)
    row = await t.settled(0)
    t.demand(row["power_limit_w"] == 450_000, f"after a derating it shows {row}")
    await t.set(1, power_limit_w=450_000)

    said = await rate(450_000, 520_000)
    t.demand("keeps its saved limits" in said, f"after an uprating, init says only: {said}")
    row = await t.settled(1)
    t.demand(row["power_limit_w"] == 450_000, f"an uprating lifted a limit: {row}")
    await t.command("curtail", 100)
    row = await t.settled(1)
    t.demand(row["power_limit_w"] == 520_000, f"after the advice of init it shows {row}")

    await site.switch_off()
    runs = [site.end_boot()]
    for number in "1", "2":
        runs.append(run := site.folder / f"run-{number}")
        for earlier in site.folder.glob(f"machines/*/data/earlier-runs/{number}"):
            shutil.copytree(earlier, run, dirs_exist_ok=True)
    for run in runs:
        status, text = await t.tidal("check", run, where=[])
        t.demand(status in (0, 3), f"`tidal check {run.name}` exits with {status}: {text}")
