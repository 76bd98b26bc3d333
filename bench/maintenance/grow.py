#!/usr/bin/env python3
"""Grows a site of real processes under operator load, as docs/operations.md says, and then retires
a host. `tidal grow` is killed while replicas move, and run again. Prints a line of JSON. Exits 1 if
a step failed, a stop latched, a saved setpoint was lost, or a gateway or a plant restarted.
"""

import argparse
import json
import pathlib
import signal
import subprocess
import sys
import tempfile
import time

from machines import Site, tied
from rehearse import ROOT, Rehearsal, require, start_operators
from verdict import Setpoints

CALM_S = 3  # of load before and after
KILLED_AFTER_S = 0.5  # of moving
RETIRED_HOST = 1
# For each machine. One that has never run asks this script to start it.
RELOAD = f"""export CONFIGURATION_DIRECTORY=$TIDAL_FOLDER RUNTIME_DIRECTORY=$TIDAL_FOLDER/run
test -d "$RUNTIME_DIRECTORY" && MAINPID=$(cat "$RUNTIME_DIRECTORY/pid") exec {ROOT}/deploy/reload
echo "start $TIDAL_ADDRESS"
timeout 20 sh -c 'until test -e "$RUNTIME_DIRECTORY/array.toml"; do sleep 0.1; done'"""


def run_stage(site, programs, *words, killed_at=None):
    """Returns how long it took, and what the turbines counted meanwhile."""
    command = tied("engineer", site.tidal, *words, "--dir", site.folder, "--reload", RELOAD)
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    began, before = time.monotonic(), site.ask("status")[1]["summary"]
    with subprocess.Popen(command, text=True, bufsize=1, **pipes) as process:
        for line in process.stdout:
            print(f"{time.monotonic() - began:5.1f} {line}", end="", file=sys.stderr)
            if line.startswith("start "):
                site.start("host", site.addresses["host"].index(line.split()[1]), programs)
            elif killed_at and line.startswith(killed_at):
                time.sleep(KILLED_AFTER_S)
                process.kill()
    require(process.returncode == (-signal.SIGKILL if killed_at else 0), f"tidal {words[0]}")
    after = site.ask("status")[1]["summary"]
    counts = {name: after[name] - before[name] for name in ("missed_cycles", "released_stops")}
    return {"s": round(time.monotonic() - began, 1), **counts}


def lasting_processes(site):
    """Those that the gateways' and the plant's supervisors have started."""
    pids = [str(each.pid) for (role, _), each in site.running.items() if role != "host"]
    return set(subprocess.check_output(["pgrep", "-P", ",".join(pids)]).split())


def play(flags, folder):
    (turbines, more_turbines), (hosts, more_hosts) = flags.turbines, flags.hosts
    site, log = Site(folder / "site", flags.build, turbines, hosts), folder / "operators.jsonl"
    new = [f"{site.network}.0.{n + 1}" for n in range(hosts, more_hosts)]
    grow = ["grow", "--turbines", more_turbines, "--hosts", *new, "--worst-pair", flags.worst_pair]
    try:
        site.start_all(flags.build)
        Rehearsal(site, busy_machine=False).await_calm()
        site.addresses["host"] += new
        operators, lasting = start_operators(site, more_turbines, log), lasting_processes(site)
        time.sleep(CALM_S)
        figures = {
            "until_killed": run_stage(site, flags.build, *grow, killed_at="reloaded"),
            "resumed": run_stage(site, flags.build, *grow),
            "retirement": run_stage(site, flags.build, "retire", "--host", RETIRED_HOST),
        }
        time.sleep(CALM_S)
        operators.terminate()
        operators.wait()
        time.sleep(1)  # for the last reports
        status = site.ask("status")[1]
        return figures | {
            **{name: status["summary"][name] for name in ("commanded", "whole_replicas")},
            **{name: status["summary"][name] for name in ("missed_cycles", "released_stops")},
            "latched_stops": len(site.ask("stops")[1]["stops"]),
            "alarms": [alarm["message"] for alarm in site.ask("alarms")[1]["alarms"]],
            "restarted": len(lasting - lasting_processes(site)),
            "setpoints": Setpoints(log).figures(status),
        }
    finally:
        site.stop_all()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=lambda text: pathlib.Path(text).resolve(), help="programs")
    for flag, sizes in {"--turbines": [300, 400], "--hosts": [30, 40]}.items():
        parser.add_argument(flag, type=int, nargs=2, default=sizes, metavar=("FROM", "TO"))
    parser.add_argument("--worst-pair", type=int, default=3)
    parser.add_argument("--keep", type=pathlib.Path, help="a new folder to leave the site in")
    flags = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # and so clean up

    with tempfile.TemporaryDirectory(prefix="tidal-") as scratch:
        figures = play(flags, (flags.keep or pathlib.Path(scratch)).resolve())
    print(json.dumps(figures), flush=True)
    require(figures["commanded"] == flags.turbines[1], "every turbine commanded")
    require(not figures["latched_stops"] and not figures["restarted"], "no stop and no restart")
    require(figures["setpoints"].get("saved") and not figures["setpoints"]["lost"], "setpoints")


if __name__ == "__main__":
    main()
