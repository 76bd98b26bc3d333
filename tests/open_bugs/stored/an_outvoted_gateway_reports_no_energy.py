"""Gateway 0's wall clock is stepped back by an hour, and gateway 1's outvotes it. Gateway 0 must
still report today's energy (E1).

--control: the clock is not stepped.
"""

import time

from _clocks import HOUR_S, ClockedSite
from _site import CONTROL, G0, main, need, site


def case():
    with site(turbines=1, kind=ClockedSite) as it:
        it.start()
        it.await_service()
        time.sleep(10)
        it.set_clock(G0, 0 if CONTROL else -HOUR_S)
        time.sleep(15)
        own, other = (it.get(gateway, "/report")["energy_kwh"] for gateway in (0, 1))
        need(other, "the turbine made no energy")
        return (own or 0) < 0.8 * other, f"gateway 0 reports {own} kWh, and gateway 1 {other}"


main(case)
