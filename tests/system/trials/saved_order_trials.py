"""An order that was answered `saved` is on a gateway's disk. So it outlives old disks at its unit
and its turbine, however soon the power fails, and whatever that gateway's clock says."""

import asyncio
import struct
from collections.abc import Awaitable, Callable

from harness.async_site import CannotSetUp, outcome

from trials.network_trials import modbus
from trials.trial import Trial, told, trial
from trials.wrong_disk_trials import G0, G1, brief, parameter, restart_on, two_copies

LIMIT_W = 123_000
CUT_OUT_MM_S = 2500
RUN_REGISTER = 117  # of turbine 0

Order = Callable[[Trial], Awaitable[bool]]  # for turbine 0; returns whether it was saved


async def limit(t: Trial) -> bool:
    body = {"turbines": [0], "power_limit_w": LIMIT_W}
    return outcome(await t.call("/setpoints", body, 0)) == "saved"


async def stop(t: Trial) -> bool:
    return (await modbus(t, 0, struct.pack(">BHH", 6, RUN_REGISTER, 0)))[0] == 6


async def tuning(t: Trial) -> bool:
    body = {"turbines": [0], "parameters": {"cut_out_mm_s": CUT_OUT_MM_S}}
    return outcome(await t.call("/parameters", body, 0)) == "saved"


async def law(t: Trial) -> bool:
    body = {"turbines": [0], "law": "storm_control"}
    return (await t.call("/laws/switch", body, 0))["status"] == 200


async def give(t: Trial, order: Order) -> None:
    for _ in range(4):
        if await order(t):
            return
    raise CannotSetUp(f"the {order.__name__} was never saved")


async def demand_in_force(t: Trial, order: Order) -> None:
    await t.whole()
    row = await t.settled(0)
    is_in_force = {
        limit: row["power_limit_w"] == LIMIT_W,
        stop: not row["run"],
        # A confirmation switches a turbine off if it cannot give these back.
        tuning: await parameter(t) == CUT_OUT_MM_S or not row["run"],
        law: row["law"] == "storm_control" or not row["run"],
    }
    t.demand(is_in_force[order], f"its saved {order.__name__} is lost: {brief(row)}")


async def cut_the_power_after(t: Trial, order: Order) -> None:
    old = {node: files for node, files in (await t.snapshot()).items() if node[0] != "gateway"}
    slow = [gateway for gateway in (G0, G1) if gateway in t.site.controls]
    with t.site.skewed("sync", t.draw.uniform(0.08, 0.15), *slow):
        await give(t, order)
        await t.reboot(list(t.site.addresses), old)
    await demand_in_force(t, order)


async def give_on_the_wrong_disks(t: Trial, order: Order) -> None:
    """Through a gateway that has never seen the right ones, and whose clock is behind."""
    wrong, right = await two_copies(t)
    await t.site.switch_off()
    t.site.write_disks({G0: wrong[G0]})
    with t.site.skewed("wall", -3600, G0):
        t.site.switch_on(G0)
        await restart_on(t, wrong)
        await t.tidal("account", "trust")
        await give(t, order)
        await t.reboot(list(t.site.addresses), {node: right[node] for node in right if node != G0})
        await demand_in_force(t, order)


@trial("P22", controlled=True)
async def each_kind_of_order_outlives_a_power_cut_at_once(t: Trial) -> None:
    for order in [*t.draw.sample([limit, tuning], 2), law, stop]:
        await cut_the_power_after(t, order)


@trial("P22 P16", controlled=True)
async def a_stop_on_the_wrong_disks_outlives_a_slow_clock(t: Trial) -> None:
    await give_on_the_wrong_disks(t, stop)


@trial("P22 P16", controlled=True)
async def a_limit_on_the_wrong_disks_outlives_a_slow_clock(t: Trial) -> None:
    await give_on_the_wrong_disks(t, limit)


@trial("P22 P16", controlled=True)
async def a_parameter_on_the_wrong_disks_outlives_a_slow_clock(t: Trial) -> None:
    await give_on_the_wrong_disks(t, tuning)


# A controlled site's stand-in for fsync aborts on a failing disk, so these two use the real one.
@trial("P22 C7")
async def another_gateways_copy_outlives_a_power_cut_at_once(t: Trial) -> None:
    for order in [*t.draw.sample([limit, tuning], 2), law, stop]:
        with t.site.failing_disks(G0):
            await asyncio.sleep(1.5)
            await cut_the_power_after(t, order)


@trial("P22 O2")
async def no_repeat_is_saved_while_no_gateway_can_write(t: Trial) -> None:
    with t.site.failing_disks(G0, G1):
        await asyncio.sleep(1.5)
        cycle = (await t.row(0))["cycle"]
        by_id = {"turbines": [0], "id": t.draw.randbytes(8).hex(), "expires_cycle": cycle + 40}
        for body, key in (by_id, None), ({"turbines": [1]}, "a stop"):
            for gateway in 0, 1, 0:
                call = await t.call("/setpoints", body | {"run": False}, gateway, key=key)
                t.demand(call["status"] == 504, f"with no gateway's disk, {told(call)}")
            row = await t.settled(body["turbines"][0])
            t.demand(not row["run"], f"the stop must apply all the same: {brief(row)}")
