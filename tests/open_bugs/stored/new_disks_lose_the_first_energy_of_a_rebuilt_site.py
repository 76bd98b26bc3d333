"""A site is rebuilt and restored. An hour later its plant gets a new disk, and the gateways' disks
are then replaced in turn, by the three steps of docs/security.md. The report must keep the energy
of the hour in between (E1, E2, E4).

In the control nothing is restored."""
import time

from _clocks import HOUR_S, ClockedSite
from _site import CONTROL, PLANT, main, need, site, wait_until


def case():
    with site(kind=ClockedSite, turbines=1) as it:
        noon_s = int(12 * HOUR_S + 60 - time.time() % (24 * HOUR_S))
        rebuilt_ms = (time.time() + noon_s + HOUR_S) * 1000

        def run_in(hour, seconds):
            for gateway in it.gateways:
                it.set_clock(gateway, noon_s + hour * HOUR_S)
            it.start()
            need(wait_until(it.are_gateways_ready, 20, 0.1), "the gateways are not current")
            time.sleep(seconds)

        def energy_kwh():
            day = time.strftime("%Y-%m-%d", time.gmtime(rebuilt_ms / 1000))
            reports = [it.get(number, f"/report?day={day}") for _, number in it.gateways]
            return [
                sum(
                    each["energy_kwh"] or 0
                    for each in report["steps"]
                    if abs(each["from_utc_ms"] - rebuilt_ms) < 1000 * HOUR_S / 2
                )
                for report in reports
            ]

        run_in(0, 10)
        it.must("backup", it.folder / "backup")
        it.stop()
        it.wipe(*it.addresses)
        run_in(1, 3)
        if not CONTROL:
            it.must("restore", it.folder / "backup", "--ledgers")
        time.sleep(15)
        it.stop()
        it.wipe(PLANT)
        run_in(2, 3)
        before = min(energy_kwh())
        need(before > 0.5, "the turbine gave no energy")
        for gateway in it.gateways:
            need(it.terminate(gateway) == [0], "a gateway did not exit with 0")
            it.wipe(gateway)
            it.launch(gateway)
            need(wait_until(it.are_gateways_ready, 20, 0.1), "the gateways are not current")
            time.sleep(3)
        shown = [round(each, 2) for each in energy_kwh()]
        return min(shown) < 0.9 * before, f"of {before:.2f} kWh, the new disks show {shown}"


main(case)
