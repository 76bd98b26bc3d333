"""What an engineer does at a Farm, and what befalls its disks."""

import json
import os
import shutil

from _site import SetupError, client, launcher, wait_until

NEXT = launcher.NEXT_BUILD


def rebuild(farm, **environment):
    """Every machine loses its disk."""
    farm.stop()
    for machine in farm.addresses:
        shutil.rmtree(farm.home(machine) / "data")
    farm.start(**environment)
    farm.await_whole()
    await_current(farm)


def await_current(farm):
    def is_current(n):
        shown = farm.get("gateways", n)
        return shown.get("ledger") == "current" and all(g["in_touch"] for g in shown["gateways"])

    if not wait_until(lambda: all(map(is_current, range(len(farm.gateways)))), 30, 0.2):
        raise SetupError("the gateways are not current")


def post(farm, path, body, gateway=0, token=None, **options):
    status, text = client.call(
        farm.access["gateways"][gateway],
        token or farm.access["token"],
        "/api/v1/" + path,
        body,
        **options
    )
    return status, json.loads(text or "null")


def laws(farm):
    return {law["name"]: law["running"] for law in farm.get("laws").get("laws", [])}


def run_next(farm, *words):
    os.environ.update(NEXT)
    try:
        return farm.run(*words)
    finally:
        for name in NEXT:
            del os.environ[name]


def install_library(farm, name="mine"):
    farm.must(
        "law",
        "install",
        name,
        "build/libexample-discon.so",
        "--input",
        "examples/discon/settings.txt",
    )
    for machine in farm.addresses:
        shutil.copytree(farm.site / "laws", farm.home(machine) / "laws", dirs_exist_ok=True)


def copy_disks(farm, machines):
    for machine in machines:
        shutil.copytree(farm.home(machine) / "data", farm.home(machine) / "copy")


def put_disks_back(farm, machines):
    for machine in machines:
        shutil.rmtree(farm.home(machine) / "data")
        shutil.copytree(farm.home(machine) / "copy", farm.home(machine) / "data")
