"""Gateway 2 of three loses its peers, both ways. A token is revoked at gateway 0, and the answer is
`saved`. A minute later the token must not start a turbine at gateway 2 (a cut may cost time, but
never a right answer).

--control: nothing is cut.
"""

import asyncio
import contextlib

from _site import IS_CONTROL, CannotSetUp, need, outcome, run, say
from harness.async_site import LINK_PORT
from harness.faults import nft

WAIT_S = 60
GROUP = 54321  # tells gateway 2's calls from the others', as all come from one loopback address


@contextlib.contextmanager
def cut_off(site):
    rule = f"meta skgid {GROUP} tcp dport {LINK_PORT} drop"
    if not nft(
        f"table ip own_calls {{\nchain c {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n"
    ):
        raise CannotSetUp("nftables refused a cut")
    try:
        with site.cut(site.link(site.gateways[2])):
            yield
    finally:
        nft("delete table ip own_calls\n")


async def case(trial):
    site = trial.site
    await site.shut_down(site.gateways[2])
    site._prefix = lambda *machine: ["setpriv", "--regid", str(GROUP), "--keep-groups"]
    site.switch_on(site.gateways[2])
    await need(site.is_whole, "gateway 2 to be back")
    token = await trial.must(
        "/tokens", {"name": "scada"}, token=await trial.user("olga", "operator")
    )
    await trial.set(0, run=False)
    with contextlib.nullcontext() if IS_CONTROL else cut_off(site):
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
