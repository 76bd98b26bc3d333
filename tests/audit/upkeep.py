#!/usr/bin/env python3
"""Builds a site as the manual says, and maintains it under load: upgrades, keys, a new host and a
restore. Then it tries the site's doors. Exits 0 if every promise held, and 1 on a finding."""

import argparse
import gc
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import bookkeeping
import console
import doors
import evidence
import planned
import verdict
from audit import announce, ask_tidal, dismiss, no_findings, shares, succeeds
from chores import Engineer
from clerks import Clerks, closing_books
from clients import Clients
from crew import Operators
from disaster import Backup
from editors import Editors
from estate import Estate
from feeds import Feeds
from probes import eventually
from whereabouts import Whereabouts
from witness import Witness

REPORT_LAG = 15  # cycles for which a gateway may not yet know of a stop

OFF_LOOPBACK = ["10.0.8.1", "10.0.8.2"]


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--tidal", type=Path, default=Path(__file__).resolve().parents[2] / "build/tidal")
    add("--turbines", type=int, default=6)
    add("--seed", type=int, default=1)
    add("--out", type=Path, help="a new folder to keep; by default one is kept only on a finding")
    return parser.parse_args()


def has_own_network():
    """Starts again in a network namespace if it may, because on loopback there is no TLS."""
    if "TIDAL_AUDIT_NETWORK" in os.environ:
        script = "link set lo up\n" + "".join(f"address add {one} dev lo\n" for one in OFF_LOOPBACK)
        subprocess.run(["ip", "-batch", "-"], input=script, text=True, check=True)
        return True
    unshare = ["unshare", "--net", *["--map-root-user"] * (os.geteuid() != 0)]
    if shutil.which("ip") and succeeds(*unshare, "true"):
        os.environ["TIDAL_AUDIT_NETWORK"] = "own"
        os.execvp("unshare", [*unshare, sys.executable, *sys.argv])
    return False


def await_service(clients):
    def serving():
        rows = (clients.read("/status") or {}).get("turbines", [{}])
        ledgers = [(clients.read("/gateways", one) or {}).get("ledger") for one in (0, 1)]
        return ledgers == ["current"] * 2 and all(row.get("whole_replicas") == 3 for row in rows)

    eventually(serving, "the site to start")


def maintain(farm, clients, seed):
    """Returns the record, and the backup that was made on the way."""
    await_service(clients)
    engineer = Engineer(farm, clients, seed)
    crews = [kind(farm, seed) for kind in (Operators, Clerks, Editors, Feeds)]
    engineer.upgrade()
    with ThreadPoolExecutor() as pool:
        backup = pool.submit(Backup, farm, clients)
        engineer.rotate_keys()
        visit = pool.submit(list, console.visit(clients, engineer.skipped))
        engineer.replace_a_host()
        record = dismiss(crews, clients)
    record |= closing_books(clients, record["passes"])
    findings = [("chores", text) for text in engineer.findings]
    findings += [("console", text) for text in visit.result()]
    record |= {"findings": findings, "halts_for_stops": engineer.halts_for_stops}
    record |= {"skipped": engineer.skipped, "faults": engineer.faults, "planned": engineer.planned}
    record |= {"requests": clients.requests, "readings": clients.readings}
    return record | {"turbines": farm.turbines, "horizons": [0]}, backup.result()


def try_the_doors(farm, backup, isolated, skipped):
    clients = Clients(farm, 0)
    farm.move_gateways(OFF_LOOPBACK * isolated)
    backup.lose_every_disk()
    for name, trial, lack in [
        ("restore", backup.restore(), None),
        ("secrets", doors.only_its_own_secrets(farm), None),
        ("TLS", doors.only_tls(farm), not isolated and "network namespace"),
        ("expiry", doors.rights_run_out(farm, clients), not doors.FAKETIME and "libfaketime"),
        ("site token", doors.a_new_site_token_ends_the_old(farm, clients), None),
    ]:
        if lack:
            skipped.append(f"{name}: no {lack}")
        else:
            begin = time.monotonic()
            yield from ((name, finding) for finding in trial)
            print(f"{time.monotonic() - begin:8.1f} s {name}", flush=True)


def judge_turbines(record, life, backup, numbers):
    turbines = evidence.gather(record, [life], numbers)
    calendar = evidence.Calendar(evidence.answered_readings(record))
    findings = list(verdict.breaches(turbines))
    for turbine in turbines:
        chores = [
            (chore["name"], *(calendar.cycle(turbine.number, chore[at]) for at in ("begin", "end")))
            for chore in record["planned"]
        ]
        breaches = [*planned.needless_misses(turbine, chores), *planned.hasty_restarts(turbine)]
        findings += [("upkeep", f"turbine {turbine.number}: {text}") for text in breaches]
        findings += [("audit", text) for text in planned.unnoticed_forgeries(turbine, chores)]
        findings += [("restore", text) for text in backup.wrong_values(turbine)]
    return findings, verdict.figures(turbines)


def judge_books(record):
    checks = dict(bookkeeping.CHECKS)
    findings = [(check.__name__, text) for check in checks for text in check(record)]
    return findings, bookkeeping.figures(record)


def groundless_halts(life, record):
    """An upgrade may halt for a stop only if an actuator made one during that host's turn."""
    if not record["halts_for_stops"]:
        return
    calendar = evidence.Calendar(evidence.answered_readings(record))
    with open(life / "commands.csv") as rows:
        rows = [row for row in rows if ",safe_stop,1," in row or ",watchdog,1," in row]
    stops = [tuple(map(int, row.split(",")[:2])) for row in rows]
    for begin, end in record["halts_for_stops"]:
        if not any(
            calendar.cycle(turbine, begin) - REPORT_LAG <= cycle <= calendar.cycle(turbine, end)
            for turbine, cycle in stops
        ):
            yield "chores", "an upgrade halted for a stop that no actuator made"


def judge(tidal, life, record, backup):
    subprocess.run([tidal, "export", life], check=True, capture_output=True)
    jobs = [(judge_turbines, record, life, backup, it) for it in shares(range(record["turbines"]))]
    jobs += [(judge_books, record), (ask_tidal, tidal, life)]
    return not announce(record, [*record["findings"], *groundless_halts(life, record)], jobs)


def main():
    arguments, isolated = parse_arguments(), has_own_network()
    gc.disable()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the site is always stopped
    folder = (arguments.out or Path(tempfile.mkdtemp(prefix="tidal-upkeep-"))).resolve()
    folder.mkdir(parents=True, exist_ok=not arguments.out)
    tidal, hosts = arguments.tidal.resolve(), max(4, arguments.turbines // 10)
    farm = Estate(tidal, folder, arguments.turbines, hosts)
    witness, whereabouts = Witness(os.sched_getaffinity(0)), Whereabouts()
    try:
        farm.start()
        record, backup = maintain(farm, Clients(farm, arguments.seed), arguments.seed)
        farm.stop()
        life = farm.gather_records()
        record["findings"] += try_the_doors(farm, backup, isolated, record["skipped"])
    finally:
        farm.stop()
        stalls, cores = witness.finish(), whereabouts.finish()
    (folder / "audit.json").write_text(json.dumps(record | {"stalls": stalls, "cores": cores}))
    if not judge(tidal, life, json.loads((folder / "audit.json").read_text()), backup):
        sys.exit(f"The evidence is in {folder}")
    print(no_findings(record))
    if not arguments.out:
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
