#!/usr/bin/env python3
"""Starts an array, loads it, breaks it, and checks what happened against what Tidal promises.

Exits 0 if every promise held, and 1 on a finding.
"""

import argparse
import gc
import json
import multiprocessing
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

import bookkeeping
import evidence
import probe_checks
import verdict
from clerks import Clerks, closing_books
from clients import Clients
from crew import Operators
from editors import Editors
from farm import Farm
from feeds import Feeds
from gateway_faults import GatewaySaboteur
from insider import overreach
from intruder import intrude
from probes import probe
from whereabouts import Whereabouts
from witness import Witness

SHOWN_PER_CHECK = 5
TURBINES_PER_JUDGE = 14


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--tidal", type=Path, default=Path(__file__).resolve().parents[2] / "build/tidal")
    add("--turbines", type=int, default=min(24, 2 * len(os.sched_getaffinity(0))))
    add("--hosts", type=int, help="default: one for ten turbines, and at least five")
    add("--horizon-cycles", type=int, choices=[0, 3], default=0, help="until the power cut")
    add("--seed", type=int, default=1)
    add("--duration", type=float, default=0, help="seconds to go on with rounds of faults")
    add("--out", type=Path, help="a new folder to keep; by default one is kept only on a finding")
    add("--only", choices=["record", "judge"], help="do one half, in --out")
    arguments = parser.parse_args()
    if arguments.only and not arguments.out:
        parser.error("--only needs --out")
    arguments.hosts = arguments.hosts or max(5, arguments.turbines // 10)
    return arguments


def play(episodes):
    for episode in episodes:
        episode()
        time.sleep(0.2)


def dismiss(crews, clients):
    """Adds the crews' requests and readings to the clients', and returns what else they noted."""
    for crew in crews:
        crew.end()
    books = {}
    for report in (crew.report() for crew in crews):
        clients.requests += report.pop("requests")
        clients.readings += report.pop("readings")
        books |= report
    return books


def torment(farm, clients, arguments):
    """Returns the part of the record that is not the clients'."""
    saboteur = GatewaySaboteur(farm, clients, arguments.seed)
    intrusions = list(overreach(farm))  # before the clerks queue for the password hash
    deadline = time.monotonic() + arguments.duration
    crews = [kind(farm, arguments.seed) for kind in (Operators, Clerks, Editors, Feeds)]
    intrusions += intrude(farm, arguments.seed)
    time.sleep(1)
    while not saboteur.faults or time.monotonic() < deadline:
        play(saboteur.episodes())
    saboteur.back_up()
    saboteur.cut_power(horizon=3 - arguments.horizon_cycles)
    play([saboteur.pause_briefly, *saboteur.gateway_episodes()])
    saboteur.restore()
    books = dismiss(crews, clients)
    clients.start_watching()
    time.sleep(0.5)
    books |= closing_books(clients, books["passes"])
    saboteur.roll_back_a_whole_unit()
    findings = [("intruder", text) for text in intrusions]
    findings += [("recovery", text) for text in saboteur.findings]
    return books | {
        "findings": findings,
        "skipped": saboteur.skipped,
        "faults": saboteur.faults,
        "kills": saboteur.kills,
    }


def record_run(arguments, folder):
    farm = Farm(arguments.tidal, folder, arguments.turbines, arguments.hosts)
    clients = Clients(farm, arguments.seed)
    witness = Witness(os.sched_getaffinity(0))  # from before the first command to after the last
    whereabouts = Whereabouts()
    try:
        farm.start(horizon=arguments.horizon_cycles)
        record = torment(farm, clients, arguments)
    finally:
        clients.stop()
        status = farm.stop()
        stalls, cores = witness.finish(), whereabouts.finish()
    if status != 0:
        record["findings"].append(("up", f"exited with {status} on SIGTERM"))
    record["findings"] += probe(arguments.tidal, folder / "probes")
    record |= {"turbines": farm.turbines, "hottest": clients.by_heat[0], "stalls": stalls}
    record |= {"requests": clients.requests, "readings": clients.readings, "cores": cores}
    record["horizons"] = farm.horizons
    (folder / "audit.json").write_text(json.dumps(record))


def unbidden_deaths(record, folder):
    deaths = re.findall(r".*starting it again", (folder / "up.log").read_text())
    yield from (("crash", line) for line in deaths if "signal 9" not in line)
    if len(deaths) != record["kills"]:
        yield "crash", f"{record['kills']} processes were killed, but {len(deaths)} died"


def side_by_side(jobs):
    """Runs each in a child, which inherits the record instead of being sent it."""
    pipes = []
    for job, *arguments in jobs:
        near_end, far_end = multiprocessing.Pipe()
        multiprocessing.Process(target=lambda: far_end.send(job(*arguments))).start()
        far_end.close()
        pipes.append(near_end)
    return [pipe.recv() for pipe in pipes]


def succeeds(*command):
    return subprocess.run(command, capture_output=True).returncode == 0


def judge_turbines(record, lives, numbers):
    turbines = evidence.gather(record, lives, numbers)
    findings = list(verdict.breaches(turbines))
    for turbine in (turbine for turbine in turbines if turbine.number == record["hottest"]):
        findings += verdict.unnoticed_forgeries(turbine)
    return findings, verdict.figures(turbines)


def judge_books(record):
    return list(bookkeeping.findings(bookkeeping.CHECKS, record)), bookkeeping.figures(record)


def ask_tidal(tidal, life):
    return [] if succeeds(tidal, "check", life) else [("tidal check", f"fails {life}")], Counter()


def judge(tidal, folder):
    """Prints the verdict, and returns whether it is clean."""
    record = json.loads((folder / "audit.json").read_text())
    lives = sorted(folder.glob("life-*"))
    if not all(side_by_side((succeeds, tidal, "export", life) for life in lives)):
        raise RuntimeError("the records cannot be exported")
    others = [number for number in range(record["turbines"]) if number != record["hottest"]]
    jobs = [(judge_turbines, record, lives, it) for it in [[record["hottest"]], *shares(others)]]
    jobs += [(judge_books, record), *((ask_tidal, tidal, life) for life in lives)]
    findings = announce(record, [*record["findings"], *unbidden_deaths(record, folder)], jobs)
    if not findings:
        forgeries = len(verdict.CHECKS) + len(bookkeeping.CHECKS) + len(probe_checks.CHECKS)
        print(f"{no_findings(record)} All {forgeries} doctored records were noticed.")
    return not findings


def no_findings(record):
    skipped = len(record["skipped"])
    return f"No findings in what ran, but {skipped} SKIPPED." if skipped else "No findings."


def shares(turbines):
    judges = min(len(os.sched_getaffinity(0)), 1 + len(turbines) // TURBINES_PER_JUDGE)
    return [turbines[first::judges] for first in range(judges)]


def announce(record, findings, jobs):
    """Adds what the jobs find, prints it all with their figures, and returns the findings."""
    figures = Counter()
    for found, counted in side_by_side(jobs):
        findings += found
        figures += counted
    per_million = 1e6 * figures["unserved cycles"] / max(figures["cycles"], 1)
    print(
        f"{per_million:.1f} unserved per million, {figures.pop('latched stops', 0)} latched stops:",
        f"{record['turbines']} turbines, {len(record['faults'])} episodes of faults",
    )
    for name, count in sorted(figures.items()):
        print(f"{count:>10} {name}")
    for text in record["skipped"]:
        print("SKIPPED", text)
    by_check = defaultdict(list)
    for check, text in findings:
        by_check[check].append(text)
    for check, texts in by_check.items():
        print(f"FINDING {check} ({len(texts)})", *texts[:SHOWN_PER_CHECK], sep="\n    ")
    return findings


def main():
    arguments = parse_arguments()
    gc.disable()  # millions of rows, none of them garbage
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that a cut is always undone
    folder = arguments.out or Path(tempfile.mkdtemp(prefix="tidal-audit-"))
    if arguments.only != "judge":
        folder.mkdir(parents=True, exist_ok=not arguments.out)
        record_run(arguments, folder)
    if arguments.only != "record" and not judge(arguments.tidal, folder):
        sys.exit(f"The evidence is in {folder}")
    if not arguments.out:
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
