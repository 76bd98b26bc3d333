"""Both gateways start with wall clocks that are two hours behind. Their disks are replaced in turn,
by the three steps of docs/security.md, and the clocks are then corrected. Either a step must
object, or the report must still have the energy of an hour ago (E1, E4).

In the control the gateways are restarted, and keep their disks."""
import time

from _clocks import DAY_S, HOUR_S, ClockedSite
from _site import CONTROL, G0, G1, main, need, site, wait_until


def noon_kwh(it, gateway):
    return it.get(gateway, "/report")["steps"][12 * 6]["energy_kwh"] or 0


def case():
    with site(kind=ClockedSite) as it:
        noon_s = int(12 * HOUR_S + 30 - time.time() % DAY_S)

        def restart_at(hour):
            it.terminate(G0, G1)
            for gateway in it.gateways:
                it.set_clock(gateway, noon_s + hour * HOUR_S)
                it.launch(gateway)
            it.await_service()

        for gateway in it.gateways:
            it.set_clock(gateway, noon_s)
        it.start()
        it.await_service()
        time.sleep(13)
        restart_at(1)
        time.sleep(2)
        saved = noon_kwh(it, 0)
        need(saved > 1, "the turbines gave no energy")

        restart_at(-1)
        for gateway in it.gateways:
            if it.terminate(gateway) != [0]:
                return False, "a gateway did not exit with 0"
            if not CONTROL:
                it.wipe(gateway)
            it.launch(gateway)
            if not wait_until(it.are_gateways_ready, 15, 0.1):
                return False, "a gateway is not current"
            time.sleep(3)
        restart_at(1)
        time.sleep(8)
        shown = [round(noon_kwh(it, number), 2) for _, number in it.gateways]
        return min(shown) < 0.9 * saved, f"of a period's {saved:.2f} kWh, the gateways show {shown}"


main(case)
