"""The two gateways lose each other, and both still reach the units. Operators give orders at
gateway 1. `tidal backup`, which knows and reaches both, must have those, or not call the backup
whole.

The control cuts nothing."""

import subprocess
import time

from _site import SetupError, cut, main
from _steps import await_current, post, rebuild


def case(farm, control):
    farm.start()
    farm.await_whole()
    await_current(farm)
    if not control:
        rules = (
            "table ip cuts { chain c { type filter hook input priority 0; tcp dport 19000 drop;"
            " }\n}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    time.sleep(3)
    for path, body in (
        ("setpoints", {"turbines": [0], "power_limit_w": 123456}),
        ("export-limit", {"limit_w": 234567}),
        ("lock", {"turbines": [1], "reason": "divers", "holder": "joe"}),
    ):
        if post(farm, path, body, 1)[0] != 200:
            raise SetupError(path)
    time.sleep(3)
    file = farm.folder / "backup"
    if farm.run("backup", file) != 0:
        return False, "the backup says that it is not whole"
    has_entry = "123456" in file.read_text().split("\n", 1)[1]
    cut()
    rebuild(farm)
    farm.must("restore", file, "--setpoints", "--ledgers")
    time.sleep(2)
    found = (
        has_entry,
        farm.get("export-limit")["limit_w"],
        [lock["holder"] for lock in farm.get("locks")["locks"]],
    )
    return (
        found != (True, 234567, ["joe"]),
        f"backup and restore exited with 0; trail entry, export limit, lock holder: {found}",
    )


main(case, turbines=2)
