"""Runs checks over a finished run, in parallel, and prints what they find.

The judge reads only the clients' record and the exported CSV files, and shares no code with
`tidal check`. To judge a run whose faults are not on record, such as one on separate machines:

    python3 -m judge.verdict RUN
"""

import argparse
import gc
import json
import multiprocessing
import os
import subprocess
import sys
from collections import Counter, defaultdict
from functools import partial
from itertools import pairwise
from pathlib import Path

from harness.client import results_of
from judge import control, forgeries, history, setpoints

SHOWN_PER_CHECK = 5
TURBINES_PER_PROCESS = 14
PROMISED_GAP = 2
# After a power cut a plant resumes at a much higher cycle. A gap across that leap is left out.
SHORTEST_LEAP_US = 60_000_000
RECORDS_LOST_BY_A_KILL_S = 1  # at most

PARTLY_JUDGED = 3  # the exit status of `tidal check` if it could judge only some promises in full
STARVED = 77  # the exit status of an expected failure, which ctest shows as skipped

EVERY_TURBINE = forgeries.checks_of(forgeries.TURBINES)
# These need neither the faults nor a common clock.
BY_CYCLE_NUMBER = [
    control.one_command,
    control.agreement,
    setpoints.answers_agree,
    setpoints.saved_is_in_force,
    setpoints.limits_match_answers,
    setpoints.last_status_has_the_last_change,
]


def in_parallel(jobs):
    """Runs each (job, *arguments) in a forked child, which inherits the record without a copy."""
    pipes = []
    for job, *arguments in jobs:
        near_end, far_end = multiprocessing.Pipe()
        multiprocessing.Process(target=lambda: far_end.send(job(*arguments))).start()
        far_end.close()
        pipes.append(near_end)
    return [pipe.recv() for pipe in pipes]


def succeeds(*command):
    return subprocess.run(command, capture_output=True).returncode == 0


def checker_objects(tidal, boot):
    """The records of a site or of `tidal up` have no faults, so at best they are partly judged."""
    status = subprocess.run([tidal, "check", boot], capture_output=True).returncode
    return [] if status == PARTLY_JUDGED else [("tidal check", f"exits with {status} for {boot}")]


def for_each_turbine(record, boots, job):
    """Returns `job(history)` of every turbine. The busiest has a process to itself."""

    def run(numbers):
        return [job(turbine) for turbine in history.gather(record, boots, numbers)]

    busiest = record.get("busiest", 0)
    others = [number for number in range(record["turbines"]) if number != busiest]
    count = min(len(os.sched_getaffinity(0)), 1 + len(others) // TURBINES_PER_PROCESS)
    groups = [[busiest], *(others[first::count] for first in range(count))]
    return [
        result for results in in_parallel((run, group) for group in groups) for result in results
    ]


def breaches(subject, checks):
    """(check, sentence) for each breach in a turbine's history or in a record."""
    where = f"turbine {subject.number}: " if isinstance(subject, history.Turbine) else ""
    return [
        (getattr(check, "func", check).__name__, where + sentence)
        for check in checks
        for sentence in dict.fromkeys(check(subject))
    ]


def export(tidal, boots):
    if not all(in_parallel((succeeds, tidal, "export", boot) for boot in boots)):
        raise RuntimeError("the records cannot be exported")


def print_findings(findings):
    by_check = defaultdict(list)
    for check, text in findings:
        by_check[check].append(text)
    for check, texts in by_check.items():
        print(f"FINDING {check} ({len(texts)})", *texts[:SHOWN_PER_CHECK], sep="\n    ")


def failed_by_starvation(findings):
    """The open bug NOISE-3: there are findings, but only of service in withheld cycles."""
    return bool(findings) and all(text.endswith(control.IN_WITHHELD_CYCLES) for _, text in findings)


def judge_audit(tidal, folder, record, turbine_checks, record_checks, figures):
    """Applies EVERY_TURBINE and `turbine_checks(number)` to each turbine and `record_checks` to the
    record, and runs `tidal check` too. Prints the verdict, and returns whether it is clean. Exits
    with STARVED if it failed only by starvation."""
    boots = sorted(folder.glob("boot-*"))
    export(tidal, boots)

    def judge_turbine(turbine):
        checks = EVERY_TURBINE + turbine_checks(turbine.number)
        return breaches(turbine, checks), turbine_figures(turbine)

    jobs = [(for_each_turbine, record, boots, judge_turbine), (breaches, record, record_checks)]
    by_turbine, *others = in_parallel(jobs + [(checker_objects, tidal, boot) for boot in boots])
    findings = [("while running", text) for text in record["findings"]] + sum(others, [])
    for found, counted in by_turbine:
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
    print_findings(findings)
    if failed_by_starvation(findings):
        print(
            "EXPECTED FAILURE of the open bug NOISE-3, as the machine withheld CPU:",
            f"{record['steal_percent']:.1f}% of steal time. The evidence is in {folder}",
        )
        sys.exit(STARVED)
    if not findings:
        skipped = len(record["skipped"])
        print(f"No findings in what ran, but {skipped} SKIPPED." if skipped else "No findings.")
    return not findings


def turbine_figures(turbine):
    counts = Counter(dict(zip(["unserved cycles", "cycles"], control.unserved(turbine))))
    for stop in control.stops(turbine):
        counts["released stops" if stop.is_short else "latched stops"] += 1
    counts["deputy commands"] = sum(row.reason == "deputy" for row in turbine.commands)
    counts["commands"] = len(turbine.commands)
    counts["hashes"] = len(turbine.hashes)
    counts["status readings"] = len(turbine.readings)
    counts["replica faults"] = sum(len(fault.replicas) for fault in turbine.faults)
    for request in turbine.requests:
        counts.update(f"answers: {answer.outcome}" for answer in request.answers)
    for outage in control.outages(turbine):
        kind = "stops" if outage.stop else "long gaps"
        match control.blame(turbine, outage):
            case None:
                counts["gaps of one or two cycles"] += 1
            case "faults":
                counts[f"{kind} with two replicas or the plant lost"] += 1
            case "machine":
                counts[f"{kind} that only a stall of the machine explains"] += 1
    return counts


def load_figures(record):
    """How the power limits of load.SteadyOperators fared."""
    outcomes, waits_ms = Counter(), []
    for request in (request for request in record["requests"] if request["change"]):
        last = request["attempts"][-1]
        outcome = next((result["outcome"] for result in results_of(last)), "unanswered")
        outcomes.update({outcome: 1, "repeated": len(request["attempts"]) - 1})
        if outcome == "saved":
            waits_ms.append(round(1e3 * (last["got"] - request["due"])))
    p99_ms = sorted(waits_ms)[len(waits_ms) * 99 // 100] if waits_ms else None
    return {"setpoints": outcomes, "setpoint_ack_ms_p99": p99_ms}


def ask_checker_twice(tidal, boot, killed_s):
    """`tidal check` excuses a site its clocks and its lost records. A Site's machines share a clock
    and lose no record until one is killed, so up to then they must also pass as `tidal up` would.
    """

    def report_with(info):
        (boot / "run.json").write_text(json.dumps(info))
        (boot / "report.json").unlink(missing_ok=True)
        subprocess.run([tidal, "check", boot], stdout=sys.stderr)
        return json.loads((boot / "report.json").read_text())

    info = json.loads((boot / "run.json").read_text())
    until_ns = round(1e9 * (killed_s - RECORDS_LOST_BY_A_KILL_S)) if killed_s else None
    print("As one machine until a host was killed, and then as a site:", file=sys.stderr)
    early = report_with(info | {"kind": "service", "judged_until": until_ns})
    report = report_with(info)
    tallies = [*early["promises"].values(), *report["promises"].values()]
    unchecked = [name for name in ("P1", "P2", "P5") if not early["promises"][name]["checked"]]
    return {
        "safe_stops": report["safe_stops"],
        "promises_broken": sum(tally["broken"] for tally in tallies),
        "promises_not_judged_in_full": [
            name
            for name, tally in report["promises"].items()
            if tally.get("verdict") not in ("held", "broken")
        ],
        "missing_evidence": report["missing_evidence"]
        + [f"{it} before the kill" for it in unchecked],
    }


def judge_by_cycle_number(run, record):
    """Returns the findings, and the figures for the time that the operators watched. Gaps are given
    raw: whether P4 excuses them depends on the faults."""
    statuses = (one for one in history.answered_readings(record) if one["path"] == "/status")
    summaries = [
        it for it in (json.loads(one["text"])["summary"] for one in statuses) if it.get("cycle")
    ]
    summaries.pop()  # read a second after the load, for last_status_has_the_last_change alone
    first, end = summaries[0]["cycle"], summaries[-1]["cycle"]
    checks = [*BY_CYCLE_NUMBER, partial(setpoints.decides_at_the_end, end=end)]

    def judge_turbine(turbine):
        cycles = [
            row.cycle for row in control.accepted(turbine, "control") if first <= row.cycle < end
        ]
        gaps = [b - a - 1 for a, b in pairwise([first - 1, *cycles, end]) if b > a + 1]
        gaps = [gap for gap in gaps if gap * summaries[0]["cycle_us"] < SHORTEST_LEAP_US]
        stops = [stop.cycle for stop in control.stops(turbine)]
        return breaches(turbine, checks), [len(cycles)], gaps, stops

    by_turbine = for_each_turbine(record, [run], judge_turbine)
    findings, served, gaps, stops = (sum(lists, []) for lists in zip(*by_turbine))
    return findings, {
        "unserved_per_million": round(1e6 * sum(gaps) / max(sum(served + gaps), 1)),
        "stops": sum(first <= cycle < end for cycle in stops),
        "stops_on_record": len(stops),
        "turbine_cycles": sum(served + gaps),
        "worst_gap": max(gaps, default=0),
        "gaps_over_two": sum(gap > PROMISED_GAP for gap in gaps),
        "commanded_at_end": summaries[-1]["commanded"],
        "whole_replicas_at_end": summaries[-1]["whole_replicas"],
    } | load_figures(record)


def main():
    parser = argparse.ArgumentParser(description="Exits 1 on a finding, or if nothing was saved.")
    parser.add_argument("run", type=Path, help="has the CSV files and the load's record.json")
    parser.add_argument("--forbid-stops", action="store_true", help="a safe stop fails the run too")
    flags = parser.parse_args()
    gc.disable()  # millions of rows, none of them garbage
    record = json.loads((flags.run / "record.json").read_text())
    findings, figures = judge_by_cycle_number(flags.run, record)
    print_findings(findings)
    print(json.dumps(figures))
    has_stopped = flags.forbid_stops and figures["stops_on_record"]
    sys.exit(1 if findings or has_stopped or not figures["setpoints"]["saved"] else 0)


if __name__ == "__main__":
    main()
