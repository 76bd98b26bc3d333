"""The same bit flips in a constant of two of a turbine's three libraries. The turbine must not obey
what they then compute (P13, D1). In the control it flips in only one."""

import time

from _damage import TO_FIXED_FLOOR, damage, floors_on, roll_out
from _site import CONTROL, farm, launcher, main, need


def case():
    with farm(1) as site:
        roll_out(site)
        time.sleep(2)
        hosts = site.hosts[: 1 if CONTROL else 2]
        serving = [(pid, at) for host in hosts for pid, at, calls in floors_on(site, host) if calls]
        need(len(serving) == len(hosts), f"found {len(serving)} libraries in service")
        with launcher.paused(site.processes_of(launcher.PLANT)[1:]):  # so both flip in one cycle
            time.sleep(0.02)
            for pid, at in serving:
                damage(pid, at + TO_FIXED_FLOOR)
        time.sleep(6)
        [row] = site.turbines_now()
        is_obeyed = "stop" not in row and row["pitch_mdeg"] > 45_000
        return is_obeyed, f"it is {row['state']}, with a pitch of {row['pitch_mdeg']} mdeg"


main(case)
