"""An export limit of 3 MW, and then one of 800 kW on the wrong disks. Their cycles have gone back,
so the later order has the lower ordinal. No turbine may be released with the higher share."""

import asyncio

from harness.async_site import until

from trials.hold_trials import copy_with_a_proof
from trials.trial import Trial, told, trial
from trials.wrong_disk_trials import G0, G1, confirm, restart_on


async def show(t: Trial, step: str) -> None:
    for gateway in 0, 1:
        limit = await t.site.get(gateway, "/export-limit")
        shares = {(row["state"], row.get("export_share_w")) for row in await t.site.rows(gateway)}
        print(step, gateway, limit.get("state"), limit.get("limit_w"), shares)


async def demand_the_lower_shares(t: Trial, only_if_heard: bool = False) -> None:
    for row in await t.site.rows(0):
        if not row.get("awaits_locks") and ("revision" in row or not only_if_heard):
            t.demand(row.get("export_share_w", 1e9) <= 100_000, f"800 kW was set last: {row}")


async def show_and_demand(t: Trial, step: str) -> None:
    await show(t, step)
    await demand_the_lower_shares(t, only_if_heard=True)


@trial("X9")
async def a_later_lower_export_limit_outlives_the_right_disks(t: Trial) -> None:
    wrong = await copy_with_a_proof(t)
    await restart_on(t, wrong)
    await asyncio.sleep(25)
    await t.must("/export-limit", {"limit_w": 3_000_000})
    right = await copy_with_a_proof(t)
    await t.site.switch_off()
    t.site.write_disks({G0: wrong[G0]})
    t.site.switch_on(G0)
    await restart_on(t, wrong)
    await t.tidal("account", "trust")
    if t.draw.random() < 0.5:
        await confirm(t, 0, [1], range(8))
    print(told(await t.call("/export-limit", {"limit_w": 800_000}, 0)))
    await asyncio.sleep(1)
    if t.draw.random() < 0.5:
        t.site.switch_on(G1)
        await asyncio.sleep(5)
        await show(t, "g1 back")
        await confirm(t, 1, [], range(8))
        await asyncio.sleep(3)
        await show(t, "confirmed")
    await restart_on(t, right)
    if G1 not in t.site.services:
        t.site.switch_on(G1)
    await asyncio.sleep(5)
    await show(t, "right")
    for gateway in 0, 1:
        await confirm(t, gateway, [], range(8))
    await asyncio.sleep(3)
    await show(t, "end")
    await demand_the_lower_shares(t)


@trial("X9")
async def a_later_lower_export_limit_outlives_a_confirmation_and_a_restart(t: Trial) -> None:
    wrong = await copy_with_a_proof(t)
    await restart_on(t, wrong)
    await asyncio.sleep(15)
    await t.must("/export-limit", {"limit_w": 3_000_000})
    right = await copy_with_a_proof(t)
    await t.site.switch_off()
    t.site.write_disks({G0: wrong[G0]})
    t.site.switch_on(G0)
    await restart_on(t, wrong)
    await t.tidal("account", "trust")
    print((await t.call("/export-limit", {"limit_w": 800_000}, 0))["status"])
    await asyncio.sleep(1)
    await restart_on(t, right)
    t.site.switch_on(G1)
    await asyncio.sleep(4)
    await show(t, "right")
    await confirm(t, 0, [], range(8))
    await show(t, "confirmed")
    await t.site.switch_off(G0)
    t.site.switch_on(G0)
    await asyncio.sleep(4)
    await show(t, "restarted")
    await demand_the_lower_shares(t)


async def export_on_wrong_disks(t: Trial) -> dict:
    """Sets 3 MW on the right disks, which it returns, and then 800 kW on the wrong ones."""
    wrong = await copy_with_a_proof(t)
    await restart_on(t, wrong)
    await asyncio.sleep(15)
    await t.must("/export-limit", {"limit_w": 3_000_000})
    right = await copy_with_a_proof(t)
    await t.site.switch_off()
    t.site.write_disks({G0: wrong[G0]})
    t.site.switch_on(G0)
    await restart_on(t, wrong)
    await t.tidal("account", "trust")
    await confirm(t, 0, [1], range(8))
    print((await t.call("/export-limit", {"limit_w": 800_000}, 0))["status"])
    await asyncio.sleep(1)
    t.replaced |= set(right)
    return right


@trial("X9")
async def a_gateway_that_was_left_out_raises_no_export_limit(t: Trial) -> None:
    await export_on_wrong_disks(t)
    t.site.switch_on(G1)
    await asyncio.sleep(4)
    await show_and_demand(t, "g1 back")
    await confirm(t, 1, [], range(8))
    await asyncio.sleep(2)
    await show_and_demand(t, "confirmed")
    await t.reboot(t.site.gateways)
    await asyncio.sleep(5)
    await show_and_demand(t, "gateways restarted")
    await restart_on(t, {})
    await asyncio.sleep(3)
    await show_and_demand(t, "cold start")
    await t.must("/export-limit", {"limit_w": 800_000})
    await t.whole()
    await show_and_demand(t, "set again")


@trial("X9")
async def a_lower_export_limit_returns_with_a_gateway_that_was_left_out(t: Trial) -> None:
    right = await export_on_wrong_disks(t)
    await t.site.switch_off()
    t.site.switch_on(G1)
    await restart_on(t, right, 1)
    await asyncio.sleep(2)
    await confirm(t, 1, [0], range(8))
    t.site.switch_on(G0)
    await asyncio.sleep(4)
    await show_and_demand(t, "g0 back")
    await confirm(t, 0, [], range(8))
    await asyncio.sleep(2)
    await show_and_demand(t, "confirmed")
    await t.must("/export-limit", {"limit_w": 800_000}, 1)
    await t.whole()
    await show_and_demand(t, "set again")


@trial("X9")
async def an_export_limit_set_at_an_objecting_gateway_outlives_the_right_disks(t: Trial) -> None:
    wrong = await copy_with_a_proof(t)
    await restart_on(t, wrong)
    await t.site.switch_off(G0)
    await asyncio.sleep(15)
    print((await t.call("/export-limit", {"limit_w": 3_000_000}, 1))["status"])
    right = await copy_with_a_proof(t)
    await t.site.switch_off()
    t.site.switch_on(G0)
    await restart_on(t, wrong)
    await t.tidal("account", "trust")
    print((await t.call("/export-limit", {"limit_w": 800_000}, 0))["status"])
    await asyncio.sleep(1)
    await restart_on(t, right)
    t.site.switch_on(G1)
    await asyncio.sleep(5)
    await show(t, "right")
    await demand_the_lower_shares(t)


@trial("X9 X10")
async def the_lower_of_two_export_limits_comes_into_force_by_itself(t: Trial) -> None:
    async def is_in_force(watts: int) -> bool:
        for gateway in 0, 1:
            limit, rows = await t.site.get(gateway, "/export-limit"), await t.site.rows(gateway)
            shares = [row.get("export_share_w", 1e9) for row in rows]
            if limit.get("limit_w") != watts or not 0.9 * watts < sum(shares) <= watts:
                return False
        return True

    await export_on_wrong_disks(t)
    t.site.switch_on(G1)
    await t.whole()
    t.demand(await until(lambda: is_in_force(800_000), 15), "800 kW is not in force")
    limit = await t.must("/export-limit")
    t.demand(limit.get("conflicting_limits_w") == [3_000_000], f"no conflict shows in {limit}")
    await t.must("/export-limit", {"limit_w": 2_000_000})
    t.demand(await until(lambda: is_in_force(2_000_000), 15), "a new order is not in force")
    for gateway in 0, 1:
        limit = await t.must("/export-limit", gateway=gateway)
        t.demand("conflicting_limits_w" not in limit, f"a new order leaves {limit}")
