"""A site is backed up. Its gateways then lose their disks, and its plant comes back on an older
copy of its disk. `tidal restore` must bring back the backup's energy, and no more (E1).

In the control the plant keeps its disk."""
import shutil
import time

from _clocks import DAY_S, HOUR_S, ClockedSite
from _site import CONTROL, PLANT, main, need, site, wait_until


def energy_kwh(it, gateway):
    return sum(each["energy_kwh"] or 0 for each in it.get(gateway, "/report")["steps"])


def case():
    with site(kind=ClockedSite, turbines=1) as it:
        noon_s = int(12 * HOUR_S + 60 - time.time() % DAY_S)
        home = it.home(PLANT)
        for gateway in it.gateways:
            it.set_clock(gateway, noon_s)
        it.start()
        it.await_service()
        need(wait_until(lambda: energy_kwh(it, 0) > 0.7, 30, 0.2), "the turbine gave no energy")
        it.terminate(PLANT)
        shutil.copytree(home / "data", home / "old")
        it.launch(PLANT)
        need(wait_until(lambda: energy_kwh(it, 0) > 2.2, 40, 0.2), "the turbine gave no more")
        it.terminate(PLANT)
        time.sleep(1.5)
        saved = energy_kwh(it, 0)
        it.must("backup", it.folder / "backup")
        it.stop()
        it.wipe(*it.gateways)
        if not CONTROL:
            it.wipe(PLANT)
            (home / "old").rename(home / "data")
        for gateway in it.gateways:
            it.set_clock(gateway, noon_s + HOUR_S)
        it.start()
        need(wait_until(it.are_gateways_ready, 20, 0.1), "the gateways are not current")
        time.sleep(3)
        it.must("restore", it.folder / "backup", "--ledgers")
        shown = [round(energy_kwh(it, number), 2) for _, number in it.gateways]
        line = f"the turbine made {saved:.2f} kWh, and the gateways show {shown}"
        return max(shown) > saved + 0.3, line


main(case)
