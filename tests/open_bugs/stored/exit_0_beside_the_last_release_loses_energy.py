"""Gateway 0 runs 3bddfc9d, and gateway 1 this build. Their disks are replaced in turn by the steps
of docs/security.md. The energy that was reported before must survive. In the control both run
this build.

Needs: the release 3bddfc9d in TIDAL_3BDDFC9D.
"""
import time

from _site import CONTROL, G0, G1, TIDAL, earlier, main, need, site


def case():
    other = TIDAL if CONTROL else earlier("TIDAL_3BDDFC9D")
    with site() as it:
        it.start()
        it.await_service()
        time.sleep(20)
        it.must("set", "--all", "--stop")
        time.sleep(3)
        before = it.get(1, "/report")["energy_kwh"]
        need(before > 0.5, "no energy was produced")
        for gateway, tidal in (G0, other), (G1, TIDAL):
            if it.terminate(gateway) == [0]:
                it.wipe(gateway)
            it.launch(gateway, tidal)
            it.await_service()
        time.sleep(10)
        after = [it.get(gateway, "/report")["energy_kwh"] or 0 for gateway in (0, 1)]
        return max(after) < 0.9 * before, f"{before} kWh were reported, and now {after}"


main(case)
