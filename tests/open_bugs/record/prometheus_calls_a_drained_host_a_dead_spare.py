"""A host is drained to a spare, and switched off. A drained host raises no alarm (A4). This
evaluates the shipped TidalSpareDown by hand on /metrics: up + replicas + replaced_replicas == 0,
and allows for a rule that names the drained replicas. With --control the host stays on."""

import asyncio
import re
import urllib.request
from pathlib import Path

from _clients import tidal
from _site import CONTROL, CannotSetUp, run


async def case(site):
    if (await tidal(site, "drain", "--host", 0))[0]:
        raise CannotSetUp("no drain")
    if not CONTROL:
        await site.shut_down(("host", 0))
    await asyncio.sleep(12)
    call = urllib.request.Request(
        site.access["gateways"][0] + "/metrics", headers={"Authorization": "Bearer " + site.token}
    )
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(call).read().decode()
    has = {
        name: float(value)
        for name, value in re.findall(r'(?m)^tidal_host_(up|\w*replicas)\{host="0"\} (\S+)', text)
    }
    rule = (
        Path("deploy/prometheus/alerts.yml").read_text().split("TidalSpareDown")[1].split("for:")[0]
    )
    holds = has["up"] + has["replicas"] + has["replaced_replicas"] == 0 and "drained" not in rule
    return holds, f"TidalSpareDown's condition is {holds} for the drained host: {has}"


run(case, spares=1)
