"""A stage can always be finished, and undoes nothing that an operator or engineer has done."""

import asyncio

from harness.launcher import PLANT
from trials.end_state_trials import lose_every_disk, repeat_until_done
from trials.trial import trial


@trial("G5 G8")
async def a_repeated_growth_starts_no_turbine_whose_unit_has_lost_its_stop(t):
    site, file = t.site, t.site.folder / "backup"
    async with t.hook(site.redeploy) as reload:
        grow = "grow", "--turbines", 10, "--reload", reload
        await repeat_until_done(t, *grow)
        site.read_plan()
        site.turbines = 10
        await t.set(9, run=False)
        await repeat_until_done(t, "backup", file)
        await lose_every_disk(t)
        await repeat_until_done(t, *grow)
        t.demand(not (await t.settled(9))["run"], "the finished growth has started it")

        await repeat_until_done(t, "restore", file, "--setpoints")
        (site.site / "stage.lock/unordered-9").touch()  # as if the growth had broken off
        await repeat_until_done(t, *grow)
        t.demand(not (await t.settled(9))["run"], "its restored stop was undone")


@trial("G5")
async def a_retirement_keeps_an_edit_and_goes_on_once_the_unit_has_ended(t):
    site, config = t.site, t.site.site / "array.toml"

    async def edit_and_reach_only_hosts(_):
        config.write_text(config.read_text().replace("spare_after_s = 4", "spare_after_s = 300"))
        await asyncio.gather(*map(site.redeploy, [PLANT, *site.hosts]))
        return False

    async def edit_again(machine):
        config.write_text(config.read_text().replace("spare_after_s = 300", "spare_after_s = 200"))
        return await site.redeploy(machine)

    for hook, words in (edit_and_reach_only_hosts, "did not take"), (edit_again, "was edited"):
        async with t.hook(hook) as reload:
            status, text = await t.tidal("retire", "--turbine", 1, "--reload", reload)
        t.demand(status == 1 and words in text, f"it exits with {status}: {text}")
        await t.row(1, lambda row: not row.get("whole_replicas"), "the end of the unit", 0)
    async with t.hook(site.redeploy) as reload:
        await repeat_until_done(t, "retire", "--turbine", 1, "--reload", reload)
    in_force = (site.home(PLANT) / "array.toml").read_text()
    t.demand("spare_after_s = 200" in in_force, "the edit is lost")


@trial("G5", hosts=5)
async def a_turbine_that_has_lost_two_hosts_is_retired_with_them(t):
    site = t.site
    dead = site.hosts_of(0)[:2]
    stranded = [each for each in range(8) if set(dead) <= set(site.hosts_of(each))]
    await site.switch_off(*[("host", host) for host in dead])
    for turbine in stranded:
        await t.row(turbine, lambda row: "stop" in row, "a latched stop", 0)

    async def reload_the_living(machine):
        return machine in site.services and await site.redeploy(machine)

    async with t.hook(reload_the_living) as reload:
        retire = "retire", "--host", ",".join(map(str, dead)), "--reload", reload
        status, text = await t.tidal(*retire, "--timeout", "1s")
        t.demand(status == 1 and "add --turbine 0" in text, f"it exits with {status}: {text}")
        await repeat_until_done(t, *retire, "--turbine", ",".join(map(str, stranded)))
