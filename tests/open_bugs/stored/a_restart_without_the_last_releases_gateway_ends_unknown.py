"""Gateway 0 runs 3bddfc9d, and two turbines wait as `unproven`. One is restarted by name. `tidal
restart --unproven --without-gateway 0` must restart the other, skip that one, and exit with 0 (T4).

--control: gateway 1 is the one that runs 3bddfc9d, and is left out.

Needs: the release 3bddfc9d in TIDAL_3BDDFC9D.
"""

import time

from _site import CONTROL, G0, G1, PLANT, TIDAL, earlier, main, need, site, wait_until


def case():
    old, new = (G1, G0) if CONTROL else (G0, G1)
    with site(tidal=earlier("TIDAL_3BDDFC9D"), turbines=2) as it:
        it.start()
        it.await_service()
        it.terminate(new)
        it.launch(new, TIDAL)
        it.await_service()
        it.kill(PLANT)
        it.wipe(PLANT)
        it.launch(PLANT)

        def causes():
            return [row.get("stop", {}).get("cause") for row in it.rows(new[1])]

        need(wait_until(lambda: causes() == ["unproven"] * 2, 20, 0.1), "no unproven stops")
        time.sleep(2)
        it.must("restart", "--turbine", 0, tidal=TIDAL)
        time.sleep(1)
        status, text = it.run("restart", "--unproven", "--without-gateway", old[1], tidal=TIDAL)
        need(wait_until(lambda: causes() == [None] * 2, 5, 0.1), f"a stop remains: {text}")
        return status != 0, f"both run, and it exits with {status}: {text.splitlines()[:2]}"


main(case)
