"""Gateway 1 still runs the earlier release, as in a rolling upgrade. Both gateways have a ramp of
5 kW/s. While the link between them is down, each lowers the limit and names no ramp, gateway 0
last. "Later changes keep this rate", so both must show it once the link has healed.

--control leaves the link up.

Needs: the release 3bddfc9d in TIDAL_3BDDFC9D."""

import asyncio
import contextlib
import os
from pathlib import Path

from _site import IS_CONTROL, run


async def case(trial):
    site = trial.site
    await site.shut_down(site.gateways[1])
    site.launch(site.gateways[1], tidal=Path(os.environ["TIDAL_3BDDFC9D"]) / "tidal")
    await trial.whole()
    await trial.must("/export-limit", {"limit_w": 900_000, "ramp_w_s": 5_000}, 0)
    with contextlib.nullcontext() if IS_CONTROL else site.cut(site.link(*site.gateways)):
        for gateway, limit_w in (1, 800_000), (0, 700_000):
            call = await trial.call("/export-limit", {"limit_w": limit_w}, gateway)
            assert call["status"] == 200, call
            await asyncio.sleep(1)
    await asyncio.sleep(8)
    shown = [await trial.must("/export-limit", gateway=each) for each in (0, 1)]
    assert all(each["limit_w"] == 700_000 for each in shown), shown
    rates = [each["ramp_w_s"] for each in shown]
    text = f"the gateways show {rates} W/s"
    trial.demand(set(rates) == {5_000}, text)
    return text


run(case, turbines=4)
