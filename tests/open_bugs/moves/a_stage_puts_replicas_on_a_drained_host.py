"""Host 0 is drained to a spare. A growth then gives it replicas of new turbines, whose units know
of no drain. They let a second host be drained. Both drains have exited with 0, both hosts are
stopped, and a turbine makes a safe stop though nothing has failed.

The control grows before the first drain."""
import time

from _site import SetupError, main


def case(farm, control):
    farm.start()
    farm.await_whole()
    farm.stage = ["grow", "--turbines", 8, "--reload", farm.reload_command, "--timeout", "10s"]
    if control:
        farm.must(*farm.stage)
    farm.must("drain", 0)
    if not control and farm.run(*farm.stage) != 0:
        return False, "the growth is refused while a host is drained"
    farm.await_whole()
    time.sleep(3)
    farm.run("hosts")
    units = {n: [one["host"] for one in farm.get(f"turbines/{n}")["replicas"]] for n in farm.rows()}
    farm.say("the units' hosts:", units)
    sharing = sorted({host for hosts in units.values() if 0 in hosts for host in hosts} - {0})
    second = next((host for host in sharing or range(1, 6) if farm.run("drain", host) == 0), None)
    drained = [0] + [second] * (second is not None)
    if any(row["state"] == "safe_stop" for row in farm.rows().values()):
        raise SetupError("a turbine stopped too early")
    for host in reversed(drained):
        farm.terminate(("host", host))
    time.sleep(3)
    farm.run("status")
    stopped = [n for n, row in farm.rows().items() if row["state"] == "safe_stop"]
    if stopped:
        return (
            True,
            f"hosts {drained} were drained with exit 0, and stopping them stopped turbines "
            f"{stopped}",
        )
    return False, f"hosts {drained} were drained and stopped, and no turbine stopped"


main(case, turbines=2, hosts=6, spares=1)
