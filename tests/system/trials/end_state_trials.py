"""A command exits with 0 only if it has reached its end state, and then it does."""

from harness.async_site import until
from trials.trial import trial


async def repeat_until_done(t, *words):
    """The manual says to repeat a command that has failed. Returns what it last printed."""
    said = []

    async def is_done():
        status, text = await t.tidal(*words)
        said.append(text)
        return status == 0

    t.demand(await until(is_done, 60), f"`tidal {words[0]}` keeps failing: {said[-1:]}")
    return said[-1]


@trial("G8 G9")
async def a_backup_and_a_restore_own_up_to_what_an_absent_gateway_prevents(t):
    site, file = t.site, t.site.folder / "backup"
    await t.set(1, power_limit_w=100_000)
    await repeat_until_done(t, "backup", file)
    await t.set(1, power_limit_w=500_000, speed_limit_urad_s=1_000_000)
    others = [machine for machine in site.addresses if machine != site.gateways[0]]
    await t.reboot(others, stay_down=[site.gateways[1]])
    await t.row(1, lambda row: row.get("awaits_locks") and row["whole_replicas"] == 3, "a hold", 0)

    status, text = await t.tidal("backup", site.folder / "monday")
    names = [each.name for each in site.folder.glob("monday*")]
    t.demand(status == 1 and names == ["monday.partial"], f"it wrote {names}: {text}")

    async def has_lower_limit():
        status, text = await t.tidal("restore", file, "--setpoints")
        t.demand(status == 1, f"with a speed limit refused, it exits with {status}: {text}")
        return (await site.row(1, 0)).get("power_limit_w") == 100_000

    t.demand(await until(has_lower_limit, 60), "the held turbine never gets the lower limit")
    status, text = await t.tidal("restore", file, "--ledgers")
    t.demand(status == 1 and "keep the backup" in text, f"with one copy, {status}: {text}")

    site.switch_on(site.gateways[1])
    await t.whole()
    await repeat_until_done(t, "restore", file, "--setpoints", "--ledgers")
    await t.row(1, lambda row: row.get("speed_limit_urad_s", 0) > 1_000_000, "the speed limit")


@trial("G9")
async def a_restore_does_not_take_an_older_backups_export_limit_for_a_later_one(t):
    site = t.site
    for name, limit_w in ("older", 3_000_000), ("newer", 900_000):
        await t.must("/export-limit", {"limit_w": limit_w})
        await repeat_until_done(t, "backup", site.folder / name)
        await t.reboot(list(site.addresses), {node: {} for node in site.nodes_on(*site.addresses)})
        await t.whole()
    await repeat_until_done(t, "restore", site.folder / "older", "--ledgers")
    status, text = await t.tidal("restore", site.folder / "newer", "--ledgers")
    t.demand(status == 1 and "is not the backup's" in text, f"it exits with {status}: {text}")


@trial("G4 G5")
async def a_growth_waits_for_an_undrain_but_not_for_a_restart(t):
    async with t.hook(t.site.redeploy) as reload:
        grow = "grow", "--turbines", 10, "--reload", reload
        await repeat_until_done(t, "drain", 0)
        status, text = await t.tidal(*grow)
        t.demand(status == 1 and "host 0 is drained" in text, f"it exits with {status}: {text}")
        await repeat_until_done(t, "undrain", 0)
        await repeat_until_done(t, *grow)
        t.site.read_plan()
        t.site.turbines = 10
        await t.latch(9)
        text = await repeat_until_done(t, *grow)
        t.demand("restart --turbine 9" in text, f"it names no remedy: {text}")
