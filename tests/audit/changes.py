#!/usr/bin/env python3
"""Changes a site while it runs, under load and amid failures: spares, hand-backs, laws, a format,
growth and retirement. Exits 0 if every promise held, and 1 on a finding."""

import argparse
import gc
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections import namedtuple
from dataclasses import replace
from itertools import pairwise
from pathlib import Path

import evidence
import ledger
import planned
import promises
import racers
import verdict
from audit import announce, ask_tidal, dismiss, no_findings, play
from clients import Clients
from crew import Operators
from editors import Editors
from estate import Estate
from reconfigurations import (
    GROWN_TURBINES,
    HOSTS,
    OLDER_BUILD,
    PARKED,
    SPARE_AFTER_S,
    SPARES,
    TURBINES,
    Reconfigurer,
)
from upkeep import await_service, has_own_network
from whereabouts import Whereabouts
from witness import Witness

Move = namedtuple("Move", "cycle seat old new")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--tidal", type=Path, default=Path(__file__).resolve().parents[2] / "build/tidal")
    add("--seed", type=int, default=1)
    add("--out", type=Path, help="a new folder to keep; by default one is kept only on a finding")
    add("--only", choices=["record", "judge"], help="do one half, in --out")
    arguments = parser.parse_args()
    if arguments.only and not arguments.out:
        parser.error("--only needs --out")
    return arguments


def change(farm, seed):
    clients = Clients(farm, seed)
    await_service(clients)
    engineer = Reconfigurer(farm, clients, seed)
    crews = [kind(farm, seed) for kind in (Operators, Editors, racers.Racers)]
    play(engineer.episodes())
    dismiss(crews, clients)
    record = {"findings": [("changes", text) for text in engineer.findings]}
    record |= {"skipped": engineer.skipped, "faults": engineer.faults, "planned": engineer.planned}
    record |= {"requests": clients.requests, "readings": clients.readings}
    return record | {"turbines": GROWN_TURBINES, "horizons": farm.horizons}


def record_run(tidal, folder, seed):
    farm = Estate(tidal, folder, TURBINES, HOSTS, SPARES)
    farm.edit_config("spare_after_s = 20", f"spare_after_s = {SPARE_AFTER_S}")
    farm.turbines = PARKED  # the clients know of no others
    witness, whereabouts = Witness(os.sched_getaffinity(0)), Whereabouts()
    try:
        farm.start(**OLDER_BUILD)
        record = change(farm, seed)
    finally:
        farm.stop()
        stalls, cores = witness.finish(), whereabouts.finish()
    farm.gather_records()
    for log in folder.glob("machines/*/log"):
        deaths = (line for line in log.read_text().splitlines() if "starting it again" in line)
        record["findings"] += [("crash", line) for line in deaths if "signal 9" not in line]
    (folder / "audit.json").write_text(json.dumps(record | {"stalls": stalls, "cores": cores}))


def add_moves(turbine, lives):
    """A move is a restart of its seat. Only the stalls of a seat's holder excuse anything."""
    rows = (
        row for life in lives for row in evidence.csv_rows(life / "moves.csv", [turbine.number])
    )
    moves = [Move(*map(int, row[1:])) for row in rows]
    wholes = [event for event in turbine.events if event.name == "whole"]
    for cycle, seat, *_ in moves:
        whole = min(promises.within(wholes, seat, cycle, cycle + promises.LOST_LIMIT) or [cycle])
        turbine.faults.append(evidence.Fault("move", {seat}, True, cycle, None, None, cycle, whole))

    def is_of_holder(stall):
        own = [move for move in moves if move.seat == stall.node]
        holders = [move.old for move in own[:1]] + [it.new for it in own if it.cycle <= stall.begin]
        return not holders or holders[-1] == stall.host

    turbine.stalls = list(filter(is_of_holder, turbine.stalls))


def stays_parked(turbine):
    """Its blades never turn back into the flow, whichever host, law or format commands them."""
    stop = ledger.saved_requests(turbine)[0]
    rows = [row for row in promises.accepted(turbine, "control") if row.cycle >= stop.start]
    for before, after in pairwise(rows):
        if after.pitch < before.pitch:
            yield f"its pitch fell to {after.pitch} in cycle {after.cycle}, though it was stopped"


def judge_turbine(record, lives, number):
    (turbine,) = evidence.gather(record, lives, [number])
    add_moves(turbine, lives)
    calendar = evidence.Calendar(evidence.answered_readings(record))
    chores = [
        (chore["name"], *(calendar.cycle(number, chore[at]) for at in ("begin", "end")))
        for chore in record["planned"]
    ]
    breaches = list(planned.needless_misses(turbine, chores))
    faults = {reading.row.get("law_fault") for reading in turbine.readings} - {None}
    breaches += (f"its law was given up as {fault}" for fault in faults)
    if number == PARKED:
        breaches += stays_parked(turbine)
        last = promises.accepted(turbine, "control")[-1]
        if not any(stays_parked(replace(turbine, commands=[last, last._replace(pitch=0)]))):
            breaches.append("stays_parked does not notice a forgery")
    findings = [("changes", f"turbine {number}: {text}") for text in breaches]
    return findings + list(verdict.breaches([turbine])), verdict.figures([turbine])


def judge(tidal, folder):
    record, lives = json.loads((folder / "audit.json").read_text()), sorted(folder.glob("life-*"))
    for life in lives:
        subprocess.run([tidal, "export", life], check=True, capture_output=True)
    jobs = [(judge_turbine, record, lives, number) for number in range(record["turbines"])]
    jobs += [(racers.judge, record), *((ask_tidal, tidal, life) for life in lives)]
    if announce(record, record["findings"], jobs):
        sys.exit(f"The evidence is in {folder}")
    print(no_findings(record))


def main():
    arguments, _ = parse_arguments(), has_own_network()
    gc.disable()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the site is always stopped
    folder = (arguments.out or Path(tempfile.mkdtemp(prefix="tidal-changes-"))).resolve()
    if arguments.only != "judge":
        folder.mkdir(parents=True, exist_ok=not arguments.out)
        record_run(arguments.tidal.resolve(), folder, arguments.seed)
    if arguments.only != "record":
        judge(arguments.tidal.resolve(), folder)
    if not arguments.out:
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
