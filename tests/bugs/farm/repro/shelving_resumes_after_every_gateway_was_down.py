#!/usr/bin/env python3
"""A safe stop's alarm is shelved for an hour. The site is then down for two hours, and comes back with
the disks of hosts and plant lost, so cycles begin again inside the shelving's span. The turbine stops
again, which must be a current alarm."""
import shutil
import time

from farm import main, need, say, wait_for


def case(farm):
    farm.set_clocks(time.time())
    farm.start()
    farm.stop_safely(2)
    first = need(wait_for(lambda: farm.alarms(0, "safe_stop", "current"), 5), "no turbine stopped")[0]["id"]
    farm.must(0, f"/alarms/{first}/acknowledge", {})
    farm.must(0, f"/alarms/{first}/shelve", {"for_s": 3_600})
    say("shelved in cycle", farm.get(0, "/summary")["cycle"])
    farm.wait_until_ready()
    time.sleep(3)
    farm.kill(*farm.services)
    for machine in farm.addresses:
        if machine[0] != "gateway":
            shutil.rmtree(farm.home(machine) / "data")
    farm.set_clocks(time.time() + 7_200)
    farm.start()
    time.sleep(3)
    farm.stop_safely(2)
    need(wait_for(lambda: farm.get(0, "/turbines/2").get("stop"), 5), "no second stop")
    time.sleep(3)
    current = [one for one in farm.alarms(0, "safe_stop", "current") if one["active"]]
    return not current, (
        f"two hours after a shelving of one, turbine 2 is in {farm.get(0, '/turbines/2')['state']}; "
        f"current safe_stop alarms: {len(current)}, shelved: {len(farm.alarms(0, 'safe_stop', 'shelved'))}"
    )


main(case, turbines=4)
