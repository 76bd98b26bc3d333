#!/usr/bin/env python3
"""Grows a site of real processes under operator load, as docs/operations.md says, and then retires
a host. `tidal grow` is killed while replicas move, and run again. Prints a line of JSON. Exits 1 if
a step failed, a stop latched, a saved setpoint was lost, or a gateway or a plant restarted.
"""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/system"))
from harness import load
from harness.client import Client
from harness.launcher import Site
from judge import verdict
from rehearse import Rehearsal, require, start_operators, tidal_in

STEADY_S = 3  # of load before and after
KILLED_AFTER_S = 0.5  # of moving
RETIRED_HOST = 1
# Goes before the usual reload command. A machine that has never run asks this script to start it.
START_IF_NEW = """home={folder}/machines/$TIDAL_ADDRESS
test -d $home || {{
  echo "start $TIDAL_ADDRESS"
  exec timeout 20 sh -c "until test -e $home/runtime/array.toml; do sleep 0.1; done"
}}
"""


def run_stage(site, *words, killed_at=None):
    """Returns how long it took, and what the turbines counted meanwhile."""
    reload = START_IF_NEW.format(folder=site.folder) + site.reload_command
    command = site.command(*words, "--reload", reload)
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    began, before = time.monotonic(), site.ask("status")[1]["summary"]
    with subprocess.Popen(command, text=True, bufsize=1, **pipes) as process:
        for line in process.stdout:
            print(f"{time.monotonic() - began:5.1f} {line}", end="", file=sys.stderr)
            if line.startswith("start "):
                (host,) = (one for one, at in site.addresses.items() if at == line.split()[1])
                site.deploy(host)
                site.launch(host)
            elif killed_at and line.startswith(killed_at):
                time.sleep(KILLED_AFTER_S)
                process.kill()
    require(process.returncode == (-signal.SIGKILL if killed_at else 0), f"tidal {words[0]}")
    after = site.ask("status")[1]["summary"]
    counts = {name: after[name] - before[name] for name in ("missed_cycles", "released_stops")}
    return {"s": round(time.monotonic() - began, 1), **counts}


def lasting_processes(site):
    """The gateways, the plant and their supervisors, none of which may restart."""
    return set(site.processes_of(*(machine for machine in site.services if machine[0] != "host")))


def grow_and_retire(flags, folder):
    """Returns the figures and the clients' record."""
    (turbines, more_turbines), (hosts, more_hosts) = flags.turbines, flags.hosts
    site = Site(flags.build, folder, turbines, hosts, divide_cores=True)
    client = Client(site, 0)
    try:
        site.start()
        Rehearsal(site, busy_machine=False).wait_for_all_replicas()
        new = [site.give_address(("host", number)) for number in range(hosts, more_hosts)]
        grow = [
            "grow",
            "--turbines",
            more_turbines,
            "--hosts",
            *new,
            "--worst-pair",
            flags.worst_pair,
        ]
        operators, lasting = start_operators(site, more_turbines), lasting_processes(site)
        time.sleep(STEADY_S)
        figures = {
            "until_killed": run_stage(site, *grow, killed_at="reloaded"),
            "resumed": run_stage(site, *grow),
            "retirement": run_stage(site, "retire", "--host", RETIRED_HOST),
        }
        time.sleep(STEADY_S)
        record = load.finish([operators], client) | {"turbines": turbines}
        time.sleep(1)  # for the last reports
        status = client.get("/status")
        figures |= {
            **{name: status["summary"][name] for name in ("commanded", "whole_replicas")},
            **{name: status["summary"][name] for name in ("missed_cycles", "released_stops")},
            "latched_stops": len(site.ask("stops")[1]["stops"]),
            "alarms": [alarm["message"] for alarm in site.ask("alarms")[1]["alarms"]],
            "restarted": len(lasting - lasting_processes(site)),
        }
        return figures | verdict.load_figures(record), record
    finally:
        site.stop()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=tidal_in, help="a folder of programs")
    for flag, sizes in {"--turbines": [300, 400], "--hosts": [30, 40]}.items():
        parser.add_argument(flag, type=int, nargs=2, default=sizes, metavar=("FROM", "TO"))
    parser.add_argument("--worst-pair", type=int, default=3)
    parser.add_argument("--keep", type=Path, help="a new folder to leave the site in")
    flags = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # and so clean up

    with tempfile.TemporaryDirectory(prefix="tidal-") as scratch:
        figures, record = grow_and_retire(flags, (flags.keep or Path(scratch)).resolve())
    check = partial(verdict.breaches, checks=verdict.BY_CYCLE_NUMBER)
    findings = sum(verdict.for_each_turbine(record, [], check), [])
    verdict.print_findings(findings)
    print(json.dumps(figures), flush=True)
    require(figures["commanded"] == flags.turbines[1], "every turbine commanded")
    require(not figures["latched_stops"] and not figures["restarted"], "no stop and no restart")
    require(figures["setpoints"]["saved"] and not findings, "saved setpoints and no finding")


if __name__ == "__main__":
    main()
