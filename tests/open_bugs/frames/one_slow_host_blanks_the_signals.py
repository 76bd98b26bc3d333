"""With one host slow, the status must still show each signal, since two sound replicas report them.

What host 0 sends to the gateways takes 300 ms. With --control it is lost instead."""

import asyncio

from _faults import slow_path
from _site import CannotSetUp, new_site, run_case


async def case(control):
    site = new_site(3)
    site.edit_config(
        "[[host]]", '[[input]]\nname = "gear_oil"\nunit = "degC"\nmin = -5\nmax = 120\n\n[[host]]'
    )
    for machine in site.addresses:
        site.deploy(machine)
    await site.up()
    await asyncio.sleep(1)

    async def read(count):
        rows = [await asyncio.sleep(0.013) or await site.row(k % 3) for k in range(count)]
        rows = [row for row in rows if "power_w" in row]
        return sum("inputs" not in str(row) for row in rows), len(rows)

    if (before := await read(100))[0] > 5:
        raise CannotSetUp(f"signals are missing with no fault: {before} {await site.row(0)}")
    ends = [("host", 0)], site.gateways
    with site.cut(site.udp(*ends)) if control else slow_path(site, *ends, delay_ms=300):
        await asyncio.sleep(1)
        blank, reads = await read(300)
    return (
        blank > 15,
        (
            f"{blank} of {reads} reads of a measured turbine had no signals; before the fault,"
            f" {before[0]} of {before[1]}"
        ),
    )


run_case(case)
