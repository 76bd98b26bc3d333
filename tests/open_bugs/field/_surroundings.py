"""A small site whose services can be started in unusual surroundings."""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

sys.path.insert(0, "tests/system")
from harness.launcher import PLANT, Site, send_signal, wait_until  # noqa: E402,F401

TIDAL = Path("build/tidal").resolve()
CONTROL = "--control" in sys.argv
NOBODY = 65534
AS_NOBODY = [
    "setpriv",
    f"--reuid={NOBODY}",
    f"--regid={NOBODY}",
    "--clear-groups",
    "--no-new-privs",
]


class NotSetUp(Exception):
    pass


def require(condition, what):
    if not condition:
        raise NotSetUp(what)


def chown_tree(folder, user):
    for each in [folder, *folder.rglob("*")]:
        os.chown(each, user, user, follow_symlinks=False)


class FieldSite(Site):
    """`prefixes` has words to put before a machine's command, and `logs` a descriptor for its
    log."""

    def __init__(self, folder, turbines=3, hosts=3, tidal=TIDAL, **more):
        self.prefixes, self.logs = {}, {}
        super().__init__(tidal, folder, turbines, hosts, **more)

    def boot(self, machine, tidal=None, **environment):
        home = self.home(machine)
        words = ["host", "--config", home / "array.toml", f"--{machine[0]}", str(machine[1])]
        environment = os.environ | environment | {"RUNTIME_DIRECTORY": str(home / "runtime")}
        with open(home / "log", "a") as log:
            log = self.logs.get(machine, log)
            self.services[machine] = subprocess.Popen(
                [*self.prefixes.get(machine, []), tidal or self.tidal, *words],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=environment,
                cwd=home,
                umask=0o077,
            )
        (home / "pid").write_text(str(self.services[machine].pid))

    def deploy(self, machine):
        super().deploy(machine)
        if AS_NOBODY[1] in self.prefixes.get(machine, []):
            chown_tree(self.home(machine), NOBODY)

    def run(self, *words, **more):
        return subprocess.run(self.command(*words), capture_output=True, text=True, **more)

    def status(self, turbine):
        return self.ask("status", "--turbine", turbine)[1] or {}

    def is_whole(self, turbine):
        status = self.status(turbine)
        return (
            status.get("condition") == "commanded"
            and status.get("whole_replicas") == 3
            and status.get("state") != "awaiting_locks"
        )

    def serves(self, limit_s=30, turbines=None):
        turbines = range(self.turbines) if turbines is None else turbines
        return wait_until(lambda: all(map(self.is_whole, turbines)), limit_s, 0.2)

    def saves(self, *words):
        return self.run("set", *words).returncode == 0

    def stops(self):
        return {
            each: stop for each in range(self.turbines) if (stop := self.status(each).get("stop"))
        }

    def all_logs(self):
        return "".join(f"--- {each}\n{self.log(each)[-1500:]}" for each in self.addresses)


def main(case):
    """`case(folder, make_site)` returns whether the bug showed, and a verdict."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder, sites = Path(tempfile.mkdtemp()), []
    folder.chmod(0o755)

    def make_site(kind=FieldSite, **options):
        sites.append(kind(folder, **options))
        return sites[-1]

    try:
        is_bug, verdict = case(folder, make_site)
        status, line = (1, f"BUG: {verdict}") if is_bug else (0, f"OK: {verdict}")
    except Exception as error:
        traceback.print_exc()
        status, line = 2, f"NOT SET UP: {error!r}"
    finally:
        for site in sites:
            site.kill(*site.services)
            for device in getattr(site, "devices", []):
                device.process.kill()
        shutil.rmtree(folder, ignore_errors=True)
    sys.stderr.flush()
    print(line)
    sys.exit(status)
