"""Gateway 0 is dead for good. The site restarts once without it, and an engineer leaves it out. It
is then taken out of the config, with the array stopped. No disk has gone back, so the remaining
gateway must not object.

--control leaves out the restart before the removal."""

import asyncio
import re

from _site import IS_CONTROL, PLANT, Broken, need, run, say, until


async def case(t):
    site = t.site
    first, second = site.gateways

    async def stop_all():
        for machine in [PLANT, *(set(site.services) - {PLANT})]:
            await site.shut_down(machine)

    async def all_are(gateway, *states):
        rows = await site.rows(gateway)
        return rows and all(row["state"] in states for row in rows)

    await site.switch_off(first)
    if not IS_CONTROL:
        await stop_all()
        site.switch_on(*(set(site.addresses) - {first}))
        await need(lambda: all_are(1, "awaiting_locks"), "the turbines to await gateway 0")
        say(await t.command("confirm-locks", "--all", "--reason", "gateway 0 is dead"))
        await need(lambda: all_are(1, "starting", "generating"), "the turbines to start")
    await t.set(0, gateway=1, power_limit_w=300_000)
    await asyncio.sleep(1)
    await stop_all()

    config = site.site / "array.toml"
    block = re.search(
        r"^\[\[gateway\]\]\n.*?(?=^\[\[gateway\]\])", config.read_text(), re.S | re.M
    )[0]
    site.edit_config(block, "")
    site.addresses[first] = site.addresses.pop(second)
    site.gateways = [first]
    for machine in site.addresses:
        site.deploy(machine)
    site.switch_on()
    await need(lambda: all_are(0, "awaiting_locks", "starting", "generating"), "the cold start")
    if await until(lambda: all_are(0, "starting", "generating"), 15):
        return "the farm started by itself"
    rows = await site.rows(0)
    say(rows[1])
    raise Broken(
        f"with every disk kept, {sum('behind' in row for row in rows)} of {len(rows)} turbines are "
        "held as having lost orders"
    )


run(case, turbines=4)
