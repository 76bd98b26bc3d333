"""Gateway 1 is down while a turbine is stopped and started. It returns as the turbine's power
rises, and then gateway 0 crashes. The lost energy that gateway 0 has shown must stay (E3, E5).

--control: gateway 1 returns only once the turbine is at full power.
"""

import time

from _site import CONTROL, G0, G1, main, need, site, wait_until


def case():
    with site(turbines=1) as it:

        def await_power(watts):
            is_there = wait_until(lambda: it.rows()[0].get("power_w", 0) > watts, 30, 0.1)
            need(is_there, "the turbine gives too little")

        def lost_kwh(gateway):
            return round(sum(it.get(gateway, "/report")["lost_kwh"].values()), 3)

        it.start()
        it.await_service()
        await_power(490_000)
        it.terminate(G1)
        it.must("set", "--all", "--stop")
        time.sleep(4)
        it.must("set", "--all", "--run")
        time.sleep(1)
        if CONTROL:
            await_power(490_000)
            time.sleep(2)
        it.launch(G1)
        it.await_service()
        await_power(490_000)
        time.sleep(2)
        before = lost_kwh(0)
        it.kill(G0)
        time.sleep(8)
        it.launch(G0)
        time.sleep(12)
        after = [lost_kwh(0), lost_kwh(1)]
        return min(after) < 0.9 * before, f"{before} kWh were shown as lost, and now {after}"


main(case)
