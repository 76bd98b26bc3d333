"""Under format 10, gateway 1 gets a new disk, and the site takes the planned stop of CHANGELOG.md
before that gateway has copied the period's energy. Once the period has ended, both gateways must
report the same. In the control the site was on format 11.

So that a period ends soon, the whole site runs with one fixed offset of its wall clock.

Needs: earlier releases.
"""
import os
import time
from pathlib import Path

from _site import CONTROL, G1, earlier, main, need, site, wait_until

LEAD_S = 45


def case():
    library = Path("build/tests/libshifted_wall_clock.so").absolute()
    need(library.exists(), "no libshifted_wall_clock.so")
    now = int(time.time())
    end = now - now % 86400 + 12 * 3600
    os.environ |= {"LD_PRELOAD": str(library), "WALL_CLOCK_SHIFT_S": str(end - LEAD_S - now)}

    with site(earlier("TIDAL_793F886A" if CONTROL else "TIDAL_E275F5E0")) as it:

        def period(gateway):
            steps = it.get(gateway, "/report")["steps"]
            [step] = [step for step in steps if step["to_utc_ms"] == end * 1000]
            return step["energy_kwh"] or 0, round(sum(step["time_s"].values()))

        it.start()
        it.await_service()
        time.sleep(22)
        it.kill(G1)
        it.wipe(G1)
        it.launch(G1)
        it.await_service()
        time.sleep(6)
        it.must("set", "--all", "--stop")
        time.sleep(3)
        it.stop()
        need(time.time() < now + LEAD_S + 10, "the period ended too soon")
        it.init_with_this_release()
        it.start()
        it.await_service()
        time.sleep(max(0, now + LEAD_S + 20 - time.time()))
        need(period(0)[0] > 1, "no energy was produced")
        is_same = wait_until(lambda: abs(period(0)[0] - period(1)[0]) < 0.2, 30, 0.5)
        return not is_same, f"(kWh, s observed) of the period is {period(0)} and {period(1)}"


main(case)
