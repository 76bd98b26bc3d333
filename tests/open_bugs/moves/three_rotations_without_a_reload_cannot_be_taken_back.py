"""`tidal keys rotate` is run three times before the first reload, and every machine says that its
keyring skips a step. The remedy that docs/operations.md gives for that must work, so that a host
which restarts can rejoin.

The control rotates twice."""
import time
from concurrent.futures import ThreadPoolExecutor

from _site import SetupError, main, wait_until

HOST = ("host", 0)


def refusals(farm):
    with ThreadPoolExecutor(len(farm.services)) as pool:
        return sum(map(bool, pool.map(farm.reload_machine, list(farm.services))))


def case(farm, control):
    farm.start()
    farm.await_whole()
    for _ in range(2 if control else 3):
        if farm.run("keys", "rotate", quiet=True) != 0:
            return False, "the rotation was refused"
    if refusals(farm) != len(farm.services) or "skips a step" not in farm.log(HOST):
        raise SetupError("not every machine says that its keyring skips a step")
    (farm.site / "site.key.earlier").rename(farm.site / "site.key")
    farm.must("keys", "write", quiet=True)
    refused = refusals(farm)
    farm.terminate(HOST)
    time.sleep(1)
    farm.launch(HOST)
    is_back = wait_until(farm.is_whole, 10, 0.2)
    outcome = "rejoins" if is_back else "does not rejoin"
    return not is_back, f"after the remedy {refused} machines refuse; a restarted host {outcome}"


main(case)
