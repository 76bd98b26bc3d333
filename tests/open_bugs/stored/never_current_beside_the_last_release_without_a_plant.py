"""Gateway 1 runs 3bddfc9d, and the plant is switched off. Gateway 0, of this build, is restarted,
and must become `current`. In the control the plant stays on.

Needs: the release 3bddfc9d in TIDAL_3BDDFC9D.
"""
import time

from _site import CONTROL, G0, G1, PLANT, earlier, main, site, wait_until


def case():
    with site() as it:
        it.start()
        it.await_service()
        it.terminate(G1)
        it.launch(G1, earlier("TIDAL_3BDDFC9D"))
        it.await_service()
        if not CONTROL:
            it.terminate(PLANT)
        time.sleep(2)
        it.terminate(G0)
        it.launch(G0)
        is_ready = wait_until(it.are_gateways_ready, 30, 0.1)
        return not is_ready, f"gateway 0 is {it.get(0, '/gateways')['ledger']}"


main(case)
