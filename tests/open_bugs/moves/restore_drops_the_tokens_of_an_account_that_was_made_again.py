"""Every disk is lost. The engineer makes her account again, as commissioning says, and restores the
backup. Her programs' tokens must work again, or the restore must say that they will not.

The control gives the new account another name."""

import time

from _site import SetupError, main
from _steps import await_current, post, rebuild


def case(farm, control):
    farm.start()
    farm.await_whole()
    await_current(farm)
    ada = {"name": "ada", "password": "a-long-password-123"}
    post(farm, "accounts", ada | {"role": "engineer"})
    session = post(farm, "session", ada)[1]["token"]
    token = post(farm, "tokens", {"name": "scada", "role": "operator"}, token=session)[1]
    if token["outcome"] != "saved":
        raise SetupError("the token is not saved")
    farm.must("backup", farm.folder / "backup")
    rebuild(farm)
    if (
        post(farm, "accounts", ada | {"role": "engineer"} | ({"name": "bob"} if control else {}))[0]
        != 201
    ):
        raise SetupError("no account")
    status = farm.run("restore", farm.folder / "backup", "--setpoints", "--ledgers")
    warned = status != 0 or "ada" in farm.output
    time.sleep(2)
    farm.run("token", "list")
    stops = [
        post(farm, "setpoints", {"turbines": [0], "run": False}, n, token["token"])[0]
        for n in (0, 1)
    ]
    if stops == [401, 401] and not warned:
        return (
            True,
            (
                "the restore exited with 0 and no warning, and the backup's token gets 401 for a"
                " stop at both gateways"
            ),
        )
    return False, f"stops with the token: {stops}; warned: {warned}"


main(case, turbines=2)
