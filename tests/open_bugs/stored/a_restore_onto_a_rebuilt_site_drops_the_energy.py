"""A site that is under 31 days old is backed up, loses every disk, and is rebuilt an hour later.
`tidal restore` exits with 0, so the report must have the backup's energy again.

In the control only the gateways lose their disks."""
import time

from _clocks import HOUR_S, ClockedSite
from _site import CONTROL, PLANT, main, need, site


def energy_kwh(it, gateway, before_ms):
    day = time.strftime("%Y-%m-%d", time.gmtime(before_ms / 1000))
    steps = it.get(gateway, f"/report?day={day}")["steps"]
    return sum(each["energy_kwh"] or 0 for each in steps if each["from_utc_ms"] < before_ms)


def case():
    with site(kind=ClockedSite) as it:
        noon_s = int(12 * HOUR_S - time.time() % (24 * HOUR_S))
        before_ms = (time.time() + noon_s + HOUR_S / 2) * 1000
        for gateway in it.gateways:
            it.set_clock(gateway, noon_s)
        it.start()
        it.await_service()
        time.sleep(20)
        saved = energy_kwh(it, 0, before_ms)
        need(saved > 2, "the turbines gave no energy")
        it.must("backup", it.folder / "backup")
        it.stop()
        it.wipe(*(it.gateways if CONTROL else it.addresses))
        for machine in *it.hosts, PLANT:
            it.launch(machine)
        time.sleep(2)
        for gateway in it.gateways:
            it.set_clock(gateway, noon_s + HOUR_S)
            it.launch(gateway)
        it.await_service()
        time.sleep(3)
        for _ in range(2):
            it.must("restore", it.folder / "backup", "--setpoints", "--ledgers")
        shown = [round(energy_kwh(it, number, before_ms), 2) for _, number in it.gateways]
        line = f"of {saved:.2f} kWh in the backup, the gateways show {shown} after exit 0"
        return min(shown) < 0.95 * saved, line


main(case)
