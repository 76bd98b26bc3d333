"""A site is given a second network, or other stations, as docs/networks.md says."""

import asyncio
import re

from harness.launcher import PLANT
from trials.trial import Trial, trial


@trial("N5 N1")
async def a_network_that_is_added_in_service_can_carry_the_site(t: Trial) -> None:
    site = t.site
    async with t.keeping_orders():
        seconds = {it: re.sub(r"^127\.\d+", "127.199", it) for it in site.addresses.values()}
        old = site.addresses["gateway", 1]
        (site.site / "machines" / old / "gateway.pem").unlink()
        site.edit_config(f'http_address = "{old}"', f'http_address = "{seconds[old]}"')
        for first, second in seconds.items():
            line = f'\naddress = "{first}"'
            site.edit_config(line, f'\nsecond_address = "{second}"{line}')
        for machine in [*site.gateways, *site.hosts, PLANT]:
            site.deploy(machine)
            await site.shut_down(machine)
            if machine == ("gateway", 1):
                site.moved_http[1] = seconds[old]
            site.switch_on(machine)
            await t.whole()
        with site.cut(site.udp(site.addresses, site.addresses)):
            await site.switch_off(host := t.draw.choice(site.hosts))
            await asyncio.sleep(1.5)  # longer than a ride-through
            await t.set(4, power_limit_w=t.watts())
            rows = (await t.must("/status"))["turbines"][4:]
            t.demand(all("power_w" in row and "stop" not in row for row in rows), f"{rows}")
            site.switch_on(host)
            await t.whole()


@trial("N5 P15")
async def other_stations_move_no_replica_and_lose_no_order(t: Trial) -> None:
    site, before = t.site, [unit["hosts"] for unit in t.site.plan["units"]]
    async with t.keeping_orders():
        for machine in [PLANT, *site.hosts, *site.gateways]:
            await site.shut_down(machine)
        size = t.draw.choice([3, 4, 8])
        site.edit_config("turbines_per_station = 1", f"turbines_per_station = {size}")
        t.demand(f"station = {size}" in (site.site / "array.toml").read_text(), "no key to edit")
        site.read_plan()
        t.demand([unit["hosts"] for unit in site.plan["units"]] == before, "replicas have moved")
        for machine in site.addresses:
            site.deploy(machine)
        await site.up()
        await t.whole()
        rows = (await t.must("/status"))["turbines"][4:]
        t.demand(all("stop" not in row for row in rows), f"after an orderly stop: {rows}")
