"""A turbine is locked, and its plant and hosts then come back on disks from before that. The
gateways object. The site is shut down, and only the gateways are started. Their disks are now
replaced in turn, by the three steps of docs/security.md. Either a step must object, or the turbine
must stay stopped after the confirmation, which its status says takes the witnessed locks again.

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
        it.stop()

        for gateway in it.gateways:
            it.launch(gateway)
        for gateway in it.gateways:
            if not wait_until(it.are_gateways_ready, 15, 0.1):
                return False, "a gateway is not current"
            if it.terminate(gateway) != [0]:
                return False, "a gateway did not exit with 0"
            if not CONTROL:
                it.wipe(gateway)
            it.launch(gateway)
            time.sleep(3)
        for machine in machines:
            it.launch(machine)
        is_held = wait_until(lambda: it.rows()[0].get("objecting_gateways") == [0, 1], 15, 0.1)
        need(is_held, "the turbine is not held again")
        it.must("confirm-locks", "--all", "--reason", "to take the witnessed locks again")
        is_driven = wait_until(lambda: it.rows()[0]["state"] == "generating", 15, 0.1)
        locks = it.run("locks")[1].splitlines()[0]
        return is_driven, f"turbine 0 is {it.rows()[0]['state']}, and `tidal locks` says: {locks}"


main(case)
