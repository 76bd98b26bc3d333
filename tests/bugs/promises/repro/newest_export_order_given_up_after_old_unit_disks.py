#!/usr/bin/env python3
"""X4. 1 MW is ordered, the replicas' and the plant's disks are copied, and then 3 MW is ordered and saved. After a power cut
those disks are put back. Both gateways keep theirs, with both orders. The newest must win, and both must show it.
The control puts no disk back."""

import asyncio

import lab


async def main(folder):
    site = await lab.Site(folder, turbines=8, hosts=4).up()

    async def order(limit_w):
        if (await site.call(0, "/export-limit", {"limit_w": limit_w, "ramp_w_s": 10**7}))["status"] != 200:
            raise lab.CannotSetUp("an order was not saved")
        await asyncio.sleep(2)

    await order(1_000_000)
    copies = await site.copy_disks(*site.nodes_on(*site.hosts, lab.PLANT))
    await order(3_000_000)
    await site.kill()
    if not lab.IS_CONTROL:
        site.write_disks(copies)
    await site.up()
    await asyncio.sleep(20)
    shown = [await site.get(gateway, "/export-limit") for gateway in (0, 1)]
    return any(one["limit_w"] != 3_000_000 or not one["in_force"] for one in shown), "; ".join(
        f"{one['state']}, {one['limit_w']} W, {len(one['lacking'])} lacking, output {one['output_w']} W" for one in shown)


lab.run(main)
