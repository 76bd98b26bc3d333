"""A gateway shares host 0's machine. `tidal retire --turbine` cannot reach that machine once, so
only the other machines drop the turbine's unit. Every repeat then tries to lock the turbine again,
through that gateway, and fails before it reloads anything. No other stage may begin either.

In the control the machine that cannot be reached is host 1's, which has no gateway."""
import os
import subprocess
import time

from _site import SetupError, TIDAL, main


def case(farm, control):
    shared, gateway = ("host", 0), ("gateway", 1)
    old = farm.addresses.pop(gateway)
    for _ in "address", "http_address":
        farm.edit_config(f'"{old}"', f'"{farm.addresses[shared]}"')
    for machine in farm.addresses:
        farm.deploy(machine)
        if machine != shared:
            farm.launch(machine)
    home = farm.home(shared)
    with open(home / "log", "a") as log:
        farm.services[shared] = subprocess.Popen(
            [TIDAL, "host", "--config", home / "array.toml", "--host", "0", "--gateway", "1"],
            stdout=log,
            stderr=log,
            env=os.environ | {"RUNTIME_DIRECTORY": str(home / "runtime")},
        )
    (home / "pid").write_text(str(farm.services[shared].pid))
    farm.await_whole()

    away = farm.addresses["host", 1 if control else 0]
    retire = ["retire", "--turbine", 1, "--timeout", "20s", "--reload"]
    farm.run(*retire, f"test $TIDAL_ADDRESS != {away} || exit 1\n{farm.reload_command}")
    if f"{away} did not take" not in farm.output:
        raise SetupError("the first run did not stop at that machine")
    for _ in range(3):
        time.sleep(2)
        if farm.run(*retire, farm.reload_command) == 0:
            return False, "the repeat has finished the retirement"
    if farm.run("grow", "--reload", farm.reload_command) == 0:
        return False, "`tidal grow` has finished the retirement"
    farm.run("retire", "--turbine", 2, "--reload", farm.reload_command)
    return True, "every machine is up, yet no repeat finishes the stage, and it bars all others"


main(case, turbines=3, hosts=3)
