"""One sector of gateway 0's witness file cannot be read. The gateway is restarted, and runs for 20
s. Then the site is stopped in good order and started again. Either the turbines must run by
themselves, or the gateway's status or an alarm must have told of the disk. The control has no bad
sector."""
import subprocess
import time
from pathlib import Path

from _site import CONTROL, G0, main, site, wait_until


def case():
    with site() as it:
        library = it.folder / "bad_sector.so"
        source = Path(__file__).with_name("_bad_sector.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
        fault = {} if CONTROL else {"LD_PRELOAD": str(library)}
        it.start()
        it.await_service()
        it.must("set", "--all", "--power", "400kW")
        it.terminate(G0)
        it.launch(G0, **fault)
        it.await_service()
        it.must("set", "--all", "--power", "300kW")
        time.sleep(20)
        disk, alarms = it.get(0, "/gateways")["disk"], [one["kind"] for one in it.alarms(1)]
        alarms = [
            kind for kind in alarms if "disk" in kind or "gateway" in kind or "witness" in kind
        ]

        it.stop()
        for machine in it.addresses:
            it.launch(machine, **(fault if machine == G0 else {}))

        def states():
            return [row["state"] for row in it.rows(1)]

        runs = wait_until(
            lambda: len(states()) == 3 and set(states()) <= {"starting", "generating"}, 20, 0.2
        )
        return not runs and disk == "ok" and not alarms, (
            f"gateway 0 said disk: {disk}, with the alarms {alarms}; after an orderly restart the "
            f"turbines are {states()}"
        )


main(case)
