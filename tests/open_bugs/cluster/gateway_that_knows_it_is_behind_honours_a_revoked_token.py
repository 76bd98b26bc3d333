"""A firewall drops calls to gateway 2's link port, while its own calls to the other two are
answered. A token is revoked at gateway 0, and the answer is `saved`. Gateway 2 is in touch with
all, and says `catching_up`. A minute later the token must not start a turbine there (C3).

--control: nothing is cut.
"""

import asyncio
import contextlib

from _site import IS_CONTROL, outcome, run, say

WAIT_S = 60


async def case(trial):
    site = trial.site
    token = await trial.must(
        "/tokens", {"name": "scada"}, token=await trial.user("olga", "operator")
    )
    await trial.set(0, run=False)
    with contextlib.nullcontext() if IS_CONTROL else site.cut(site.link(site.gateways[2])):
        await asyncio.sleep(3)
        say(await trial.must(f"/tokens/{token['id']}", method="DELETE", gateway=0))
        await asyncio.sleep(2 if IS_CONTROL else WAIT_S)
        say(await site.get(2, "/gateways"))
        start = await site.call(
            2, "/setpoints", {"turbines": [0], "run": True}, token=token["token"]
        )
    say(start["status"], start["answer"])
    row = await trial.settled(0)
    trial.demand(
        not row["run"],
        f"{WAIT_S} s after its revocation was saved, the token started a turbine: "
        f"{start['status']} {outcome(start)}",
    )
    return f"the revoked token got {start['status']}"


run(case, turbines=2, hosts=3, gateways=3)
