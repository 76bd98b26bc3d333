#!/usr/bin/env python3
"""Two accounts whose names have the same hash are made at two gateways, just as those are cut apart.
One locks a turbine, and the other's unlock must not remove that. With --control the gateways have
had time to notice the cut."""
import asyncio

from lab import IS_CONTROL, CannotSetUp, Site, run

LOGINS = [{"name": name, "password": "correct horse battery"} for name in ("finn.gray22", "luke.watson98")]


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(), {"turbines": [0]}
    with site.cut(site.link(*site.gateways)):
        await asyncio.sleep(3 * IS_CONTROL)
        await asyncio.gather(*(site.call(n, "/accounts", login | {"role": "operator"}) for n, login in enumerate(LOGINS)))
        finn, luke = [(await site.call(n, "/session", login))["answer"].get("token") for n, login in enumerate(LOGINS)]
        if not (finn and luke) or (await site.call(0, "/lock", one | {"reason": "divers"}, token=finn))["status"] != 200:
            raise CannotSetUp("no lock")
        await asyncio.sleep(1)
        unlock = await site.call(1, "/unlock", one, token=luke)
        await asyncio.sleep(1)
    locks = (await site.row(0)).get("locks")
    return not locks, f"the other's unlock got {unlock['status']}, and the locks are {locks}"


run(main)
