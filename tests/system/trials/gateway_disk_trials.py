"""Gateways' disks are replaced one at a time, as docs/security.md says."""

import asyncio
import shutil

from harness.async_site import need
from harness.launcher import PLANT
from trials.trial import holders, trial

WATTS = 123_000


async def replace_in_turn(t):
    site = t.site

    async def are_ready():
        answers = [await site.get(number, "/gateways") for _, number in site.gateways]
        return all(
            it.get("ledger") == "current" and all(one["in_touch"] for one in it["gateways"])
            for it in answers
        )

    for gateway in t.draw.sample(site.gateways, len(site.gateways)):
        await need(are_ready, "the gateways to be current")
        [status] = await asyncio.to_thread(site.terminate, gateway)
        t.demand(status == 0, f"{gateway} exits with {status}: {site.log(gateway)[-400:]}")
        shutil.rmtree(site.home(gateway) / "data")
        site.switch_on(gateway)
    await need(are_ready, "the gateways to be current")


@trial("B12 P17")
async def gateways_whose_disks_are_replaced_in_turn_keep_what_they_witnessed(t):
    site = t.site
    machines = [*site.hosts, PLANT]
    old = await site.copy_disks(*site.nodes_on(*machines))
    await t.lock(0, holder="ann")
    await t.set(1, run=False)
    await t.set(2, power_limit_w=WATTS)
    await asyncio.sleep(1)
    await t.reboot(machines, old)
    for turbine in range(3):
        await t.row(
            turbine, lambda row: row.get("objecting_gateways") == [0, 1], "both gateways to object"
        )

    await replace_in_turn(t)
    # The units save again when they meet a new gateway. If the power failed just then, one gateway
    # could know more than the other, and would rightly refuse to give up its disk.
    await asyncio.sleep(1)
    await site.switch_off()
    site.switch_on(*site.gateways)
    await replace_in_turn(t)  # by gateways that have heard no host
    site.switch_on(*machines)

    await t.whole()  # an engineer confirms
    locked, stopped, limited = [await t.row(turbine) for turbine in range(3)]
    is_kept = len(holders(locked)) == 1 and not stopped["run"] and limited["power_limit_w"] == WATTS
    t.demand(is_kept, f"after the confirmation, it shows {locked}, {stopped} and {limited}")
