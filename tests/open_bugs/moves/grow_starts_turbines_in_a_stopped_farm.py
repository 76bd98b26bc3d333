"""After a power cut every turbine is in a latched stop, until an operator has checked that it is
safe. `tidal grow` must then leave its new turbines stopped, since no older turbine is running.

The control stops the farm by an order."""
import time

from _site import SetupError, main, wait_until


def case(farm, control):
    farm.start()
    farm.await_whole()
    if control:
        farm.must("set", "--all", "--stop")
    else:
        time.sleep(2)
        machines = list(farm.services)
        farm.kill(*machines)
        for machine in machines:
            farm.launch(machine)
    resting = {"switched_off", "safe_stop"}

    def is_stopped():
        return farm.is_whole() and {row["state"] for row in farm.rows().values()} <= resting

    if not wait_until(is_stopped, 40, 0.2):
        raise SetupError("the older turbines have not stopped")
    farm.run("grow", "--turbines", 6, "--reload", farm.reload_command, "--timeout", "10s")
    time.sleep(5)
    farm.run("status")
    states = {n: row["state"] for n, row in farm.rows().items()}
    if not {states[n] for n in range(4)} <= resting:
        raise SetupError("an older turbine runs")
    running = [n for n, state in states.items() if state in ("starting", "generating")]
    if running:
        return True, f"no older turbine is running, yet `tidal grow` has started turbines {running}"
    return False, "the new turbines stay stopped, like the older ones"


main(case, turbines=4, hosts=3)
