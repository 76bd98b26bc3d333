"""A turbine is locked, and its plant and hosts then come back on disks from before that. The
gateways hold it, as they have witnessed the lock. Their disks are now lost in turn.
A confirmation, which the status says takes the witnessed locks again, must not succeed without it.

In the control the gateways are restarted, and keep their disks."""
import shutil
import time

from _site import CONTROL, PLANT, main, need, site, wait_until


def case():
    with site() as it:
        machines = [*it.hosts, PLANT]
        it.start()
        it.await_service()
        it.stop()
        for machine in machines:
            shutil.copytree(it.home(machine) / "data", it.home(machine) / "old")
        it.start()
        it.await_service()
        it.must("lock", "--turbine", "0", "--reason", "divers")
        time.sleep(1)
        it.terminate(PLANT)
        it.terminate(*it.hosts)
        for machine in machines:
            it.wipe(machine)
            (it.home(machine) / "old").rename(it.home(machine) / "data")
            it.launch(machine)
        is_held = wait_until(lambda: it.rows()[0].get("objecting_gateways") == [0, 1], 15, 0.1)
        need(is_held, "the gateways do not object")

        for gateway in it.gateways:
            need(wait_until(it.are_gateways_ready, 15, 0.1), "a gateway is not current")
            it.terminate(gateway)
            if not CONTROL:
                it.wipe(gateway)
            it.launch(gateway)
            time.sleep(3)
        it.run("confirm-locks", "--all", "--reason", "to take the witnessed locks again")
        is_driven = wait_until(lambda: it.rows()[0]["state"] == "generating", 15, 0.1)
        locks = it.run("locks")[1].splitlines()[0]
        return is_driven, f"turbine 0 is {it.rows()[0]['state']}, and `tidal locks` says: {locks}"


main(case)
