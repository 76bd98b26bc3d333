#!/usr/bin/env python3
"""The limit is lifted. The site then loses every disk but gateway 0's, and is brought up without that
gateway, so cycles begin again. 0.5 MW is ordered and saved. Gateway 0 returns with its older order,
which must raise no share."""
import shutil
import time

from farm import main, need, say, wait_for


def case(farm):
    farm.start()
    time.sleep(20)
    farm.limit(0, None)
    farm.kill(*farm.services)
    others = [machine for machine in farm.addresses if machine != ("gateway", 0)]
    for machine in others:
        shutil.rmtree(farm.home(machine) / "data")
    farm.launch(*others)
    order = {"limit_w": 500_000, "ramp_w_s": 10_000_000}
    need(wait_for(lambda: farm.call(1, "POST", "/export-limit", order)[0] == 200, 15), "no new limit")
    saved = farm.shares(1)
    farm.launch(("gateway", 0))
    time.sleep(10)
    say([farm.get(gateway, "/export-limit")["state"] for gateway in (0, 1)])
    return farm.shares(1) != saved, f"the shares were {saved}, and are now {farm.shares(1)}"


main(case, turbines=4)
