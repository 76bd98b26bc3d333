"""Three zones, each with two hosts and a spare, as the manual advises. The two hosts of one zone
are drained in turn, within two seconds. The second is evacuated to another zone's spare, though its
own zone's holds nothing. The loss of that other zone then stops turbines, with the drained host
still up.

The control waits five seconds between the undrain and the next drain."""
import time

from _site import SetupError, main


def case(farm, control):
    farm.start()
    farm.await_whole()
    time.sleep(2)
    farm.must("drain", 0)
    farm.must("undrain", 0)
    time.sleep(5 if control else 0)
    farm.must("drain", 3)
    time.sleep(3)
    farm.await_whole()
    farm.run("hosts")
    zones = {
        n: [one["host"] % 3 for one in farm.get(f"turbines/{n}")["replicas"]] for n in farm.rows()
    }
    farm.say("the units' zones:", zones)
    lost = next((zone for each in zones.values() for zone in each if each.count(zone) > 1), 1)
    if any(row["state"] == "safe_stop" for row in farm.rows().values()):
        raise SetupError("a turbine stopped too early")
    farm.kill(*[("host", number) for number in range(lost, 9, 3)])
    time.sleep(3)
    farm.run("status")
    stopped = [n for n, row in farm.rows().items() if row["state"] == "safe_stop"]
    if stopped:
        return (
            True,
            f"every zone has a spare, yet the loss of zone z{lost} stopped turbines {stopped}",
        )
    return False, f"the loss of zone z{lost} stopped nothing"


main(case, turbines=4, hosts=6, spares=3, zones=3)
