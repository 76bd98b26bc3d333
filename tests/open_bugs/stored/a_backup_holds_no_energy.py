"""Both gateways lose their disks just after a backup, which is then restored. The energy that they
had reported must be back (E4). In the control they keep their disks."""

import time

from _site import CONTROL, G0, G1, main, need, site, wait_until


def energy_kwh(it):
    return sum(step["energy_kwh"] or 0 for step in it.get(0, "/report")["steps"])


def case():
    with site() as it:
        it.start()
        it.await_service()
        need(wait_until(lambda: energy_kwh(it) > 5, 90, 1), "no energy was reported")
        it.must("set", "--all", "--stop")
        time.sleep(10)
        before, backup = energy_kwh(it), it.folder / "tidal.backup"
        it.must("backup", backup)
        it.terminate(G0, G1)
        if not CONTROL:
            it.wipe(G0, G1)
        for gateway in G0, G1:
            it.launch(gateway)
        it.await_service()
        it.must("restore", backup, "--ledgers")
        is_back = wait_until(lambda: energy_kwh(it) > 0.9 * before, 10, 0.5)
        return not is_back, f"of {before:.1f} kWh, the report still has {energy_kwh(it):.1f}"


main(case)
