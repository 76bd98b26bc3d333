"""Gateway 1 and one host are dead, and the plant's power fails. Gateway 0 has watched all along.
`restart --unproven` must work, at the latest once an engineer has named gateway 1 (P15).

--control: no host is dead.
"""

import asyncio

from _site import IS_CONTROL, PLANT, run, say


async def case(trial):
    site = trial.site
    await site.switch_off(site.gateways[1], *[] if IS_CONTROL else [site.hosts[2]])
    await asyncio.sleep(2)
    await trial.reboot([PLANT])
    await trial.row(0, lambda it: it.get("stop", {}).get("cause") == "unproven", "a stop", 0)
    await asyncio.sleep(2)
    say(await trial.tidal("confirm-locks", "--all", "--reason", "dead", "--without-gateway", 1))
    status, text = await trial.tidal("restart", "--unproven")
    trial.demand(status == 0, f"`restart --unproven` exits with {status}: {text}")


run(case, turbines=1, hosts=3)
