"""Replicas read datagrams, so their stacks should be at random addresses (C11).

--control: looks at the gateways instead.
"""

import re
from pathlib import Path

from _site import IS_CONTROL, CannotSetUp, replicas, run


async def case(trial):
    pids = trial.site.running(*(trial.site.gateways if IS_CONTROL else replicas(0)))
    if len(pids) < 2:
        raise CannotSetUp("the processes were not found")
    maps = [Path(f"/proc/{pid}/maps").read_text() for pid in pids]
    tops = {re.search(r"(?m)^\w+-(\w+) .*\[stack\]", text)[1] for text in maps}
    trial.demand(len(tops) > 1, f"the stacks of {len(pids)} processes all end at {tops}")


run(case, turbines=1, hosts=3)
