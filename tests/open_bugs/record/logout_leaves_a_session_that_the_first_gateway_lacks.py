"""Gateway 0 is cut off from the control network, and operators still reach both. Olga logs in,
naming both, and logs out. If that exits with 0, her session must have ended, also once the network
is back. With --control it is gateway 1 that is cut off."""

import asyncio
import json
import os
import subprocess

from _clients import all_links
from _site import CONTROL, CannotSetUp, need, run

PASSWORD = "correct horse battery"


async def case(site):
    def tidal(*words):
        return subprocess.run(
            [site.tidal, *words],
            input=PASSWORD,
            text=True,
            capture_output=True,
            env=os.environ | {"XDG_STATE_HOME": str(site.folder / "state")},
        )

    await site.call(0, "/accounts", {"name": "olga", "role": "operator", "password": PASSWORD})
    first, second = site.access["gateways"]
    with site.cut(*all_links(site, int(CONTROL)), site.link(*site.gateways)):
        await asyncio.sleep(4)
        if tidal("login", "olga", "--gateway", first, "--gateway", second).returncode:
            raise CannotSetUp("no login")
        token = json.loads(next(site.folder.glob("state/**/session.json")).read_text())["token"]
        logout = tidal("logout")
    await need(site.is_whole, "a whole site", 30)
    await asyncio.sleep(3)
    order = {"turbines": [0], "run": True}
    got = [(await site.call(one, "/setpoints", order, token=token))["status"] for one in (0, 1)]
    return (
        logout.returncode == 0 and 200 in got,
        f"logout exits with {logout.returncode}: {logout.stdout.strip()!r}. Afterwards a run"
        f" under that session gets {got} at the two gateways",
    )


run(case)
