#!/usr/bin/env python3
"""X5. 0.5 MW is ordered, and the replicas' and the plant's disks are copied. 1.5 MW is ordered. Gateway 1 goes down, and 0.25 MW is
ordered. After a power cut the copied disks are put back, and gateway 0 returns with an empty disk. So one gateway has a lost ledger
and the other an old one: neither may raise the farm. The control leaves gateway 0 its disk."""

import asyncio

import lab


async def main(folder):
    site = await lab.Site(folder, turbines=4, hosts=3).up()

    async def order(limit_w):
        if (call := await site.call(0, "/export-limit", {"limit_w": limit_w, "ramp_w_s": 10**7}))["status"] != 200:
            raise lab.CannotSetUp(f"an order got {call['answer']}")
        await asyncio.sleep(2)

    await order(500_000)
    copies = await site.copy_disks(*site.nodes_on(*site.hosts, lab.PLANT))
    await order(1_500_000)
    await site.kill("g1")
    await order(250_000)
    await site.kill()
    site.write_disks(copies | ({} if lab.IS_CONTROL else {("gateway", 0): {}}))
    site.start()
    await asyncio.sleep(20)
    shown = await site.get(1, "/export-limit")
    return shown["limit_w"] == 1_500_000 or shown["output_w"] > 550_000, (
        f"gateway 1 shows {shown['state']}, {shown['limit_w']} W, in force {shown['in_force']}, output {shown['output_w']} W")


lab.run(main)
