"""What is said of a spare, and of the moves to and from it, is true."""

import asyncio
import resource

from harness.async_site import need, until
from harness.launcher import PLANT, copy_as_another_build
from trials.end_state_trials import run_a_library
from trials.trial import TIDAL, trial

SPARE = "host", 3


@trial("S4", hosts=3, spares=1)
async def an_idle_spare_that_cannot_save_is_not_shown_as_up(t):
    pid = t.site.services[SPARE].pid

    async def is_shown():
        return (await t.must("/cluster"))["hosts"][3]["state"] == state

    for size, state in (0, "degraded"), (resource.RLIM_INFINITY, "up"):
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))
        t.demand(await until(is_shown, 30), f"the spare is never {state}")


@trial("G6 G20", hosts=3, spares=1)
async def an_upgrade_knows_its_own_drain_and_a_spare_that_lacks_the_build(t):
    site = t.site
    newer = copy_as_another_build(TIDAL, site.folder / "newer")
    upgrade = "upgrade", "--config", site.site / "array.toml", "--timeout", "10s", "--restart"

    async def restart_all_but_the_spare(machine):
        await site.shut_down(machine)
        site.launch(machine, TIDAL if machine == SPARE else newer)
        return True

    async def is_drained():
        return (await t.must("/hosts", gateway=0))["hosts"][0]["drained"]

    # The spare cannot catch up, so the drain lasts until the power is cut.
    with site.cut(site.udp([PLANT], [SPARE])):
        first_run = asyncio.create_task(t.tidal(*upgrade, "false", program=newer))
        await need(is_drained, "the first drain")
        await t.reboot([PLANT, site.gateways[0]], stay_down=[PLANT])
        await first_run
    site.switch_on(PLANT)
    await t.whole()
    async with t.hook(restart_all_but_the_spare) as restart:
        status, text = await t.tidal(*upgrade, restart, program=newer)
    t.demand(status == 1 and "host 3, a spare, does not run" in text, f"{status}: {text}")


@trial("G4 G20")
async def an_upgrade_never_ends_a_drain_that_was_made_by_hand(t):
    upgrade = "upgrade", "--config", t.site.site / "array.toml", "--even-if-current", "--restart"
    status, text = await t.tidal(*upgrade, "false")
    t.demand(status == 1 and "failed for host 0" in text, f"at first, {status}: {text}")
    await t.command("undrain", 0, "--force")
    await t.command("drain", 0)
    status, text = await t.tidal(*upgrade, "true")
    t.demand(status == 1 and "restarting" not in text, f"it exits with {status}: {text}")
    t.demand((await t.must("/hosts"))["hosts"][0]["drained"], "the engineer's drain is over")


@trial("G3", hosts=3, spares=1, spare_after_s=1)
async def a_hand_back_waits_as_long_as_a_library_may_take_to_start(t):
    site, host = t.site, ("host", 0)
    await run_a_library(t)
    await t.command("law", "rollout", "mine", "--all", "--untested")

    async def is_replaced():
        return (await t.must("/hosts"))["hosts"][3]["whole"] == 8

    await site.switch_off(host)
    await need(is_replaced, "the takeover")
    with site.cut(site.udp([PLANT], [host])):  # so its replicas cannot catch up yet
        site.switch_on(host)
        hand_back = asyncio.create_task(t.tidal("hand-back", "--host", 0))
        await asyncio.sleep(3.5)
    status, text = await hand_back
    t.demand(status == 0, f"it exits with {status}: {text}")


@trial("G4 G5", hosts=3, spares=1)
async def no_turbine_is_added_beside_a_drained_spare(t):
    await t.command("drain", 3)
    status, text = await t.tidal("grow", "--turbines", 10, "--reload", "false")
    t.demand(status == 1 and "host 3 is drained" in text, f"it exits with {status}: {text}")
