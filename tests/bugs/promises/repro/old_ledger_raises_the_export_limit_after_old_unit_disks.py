#!/usr/bin/env python3
"""X5. 1 MW is ordered, and the replicas' and the plant's disks are copied. 3 MW is ordered. Gateway 1 goes down, and 0.5 MW
is ordered and saved. After a power cut the copied disks are put back, and gateway 1 returns alone. With its old ledger it must show
`unknown` and raise nothing. The control puts no disk back."""

import asyncio

import lab


async def main(folder):
    site = await lab.Site(folder, turbines=8, hosts=4).up()

    async def order(limit_w):
        if (call := await site.call(0, "/export-limit", {"limit_w": limit_w, "ramp_w_s": 10**7}))["status"] != 200:
            raise lab.CannotSetUp(f"an order got {call['answer']}")
        await asyncio.sleep(2)

    await order(1_000_000)
    copies = await site.copy_disks(*site.nodes_on(*site.hosts, lab.PLANT))
    await order(3_000_000)
    await site.kill("g1")
    await order(500_000)
    await site.kill()
    if not lab.IS_CONTROL:
        site.write_disks(copies)
    site.start(*site.hosts, lab.PLANT, "g1")
    await asyncio.sleep(10)
    waiting = [row for row in await site.rows(1) if row.get("awaits_locks")]
    if waiting:
        await site.call(1, "/confirm-locks", {"turbines": [row["turbine"] for row in waiting], "reason": "nobody is there",
                                              "if_generation": [row["generation"] for row in waiting]})
    await asyncio.sleep(20)
    shown = await site.get(1, "/export-limit")
    return shown["limit_w"] == 3_000_000 or shown["output_w"] > 1_100_000, (
        f"{len(waiting)} turbines needed their locks confirmed; gateway 1 shows {shown['state']}, {shown['limit_w']} W, in force {shown['in_force']}, output {shown['output_w']} W")


lab.run(main)
