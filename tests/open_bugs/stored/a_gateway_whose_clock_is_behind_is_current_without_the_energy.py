"""Gateway 1 is replaced by a machine whose wall clock is two hours behind. Gateway 0's disk is then
given up by the three steps of docs/security.md, and the clock is corrected. Either a step must
object, or the report must still have the energy of an hour ago.

In the control the new machine's clock is right."""
import time

from _clocks import DAY_S, HOUR_S, ClockedSite
from _site import CONTROL, G0, G1, main, need, site, wait_until


def noon_kwh(it, gateway):
    return it.get(gateway, "/report")["steps"][12 * 6]["energy_kwh"] or 0


def case():
    with site(kind=ClockedSite) as it:
        noon_s = int(12 * HOUR_S + 30 - time.time() % DAY_S)
        for gateway in it.gateways:
            it.set_clock(gateway, noon_s)
        it.start()
        it.await_service()
        time.sleep(13)
        it.terminate(G0, G1)
        for gateway in it.gateways:
            it.set_clock(gateway, noon_s + HOUR_S)
            it.launch(gateway)
        it.await_service()
        time.sleep(2)
        saved = noon_kwh(it, 0)
        need(saved > 1, "the turbines gave no energy")

        need(it.terminate(G1) == [0], "gateway 1 did not exit with 0")
        it.wipe(G1)
        it.set_clock(G1, noon_s + (HOUR_S if CONTROL else -HOUR_S))
        it.launch(G1)
        if not wait_until(it.are_gateways_ready, 15, 0.1):
            return False, "gateway 1 is not current"
        time.sleep(7)
        if it.terminate(G0) != [0]:
            return False, "gateway 0 did not exit with 0"
        it.wipe(G0)
        it.launch(G0)
        it.await_service()
        it.terminate(G1)
        it.set_clock(G1, noon_s + HOUR_S)
        it.launch(G1)
        it.await_service()
        time.sleep(8)
        shown = [round(noon_kwh(it, number), 2) for _, number in it.gateways]
        return min(shown) < 0.9 * saved, f"of a period's {saved:.2f} kWh, the gateways show {shown}"


main(case)
