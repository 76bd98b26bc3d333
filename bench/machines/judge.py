#!/usr/bin/env python3
"""Judges P3 on separate machines, from a run's exported records and its operators' log.

`tidal check` judges the rest, but cannot know what the operators were told. Prints one JSON object,
and exits 1 if P3 broke or had nothing to check. Gaps are given raw: whether P4 excuses them depends
on the faults, which no machine has on record.
"""

import argparse
import bisect
import collections
import csv
import itertools
import json
import pathlib
import sys

# After a power cut a plant resumes at its saved ceiling. A gap across that leap is left out.
SHORTEST_LEAP_US = 60_000_000
PROMISED_GAP = 2
START_LEAD_CYCLES = 3  # the status shows a revision once it is decided, this long before its start


class Promise:
    def __init__(self):
        self.checked = 0
        self.breaches = []

    def expect(self, holds, *breach):
        self.checked += 1
        if not holds:
            self.breaches.append(breach)

    def figures(self):
        return {"checked": self.checked, "broken": len(self.breaches), "first": self.breaches[:3]}


def rows_of(table, *columns):
    with table.open() as file:
        reader = csv.reader(file)
        places = list(map(next(reader).index, columns))
        for row in reader:
            yield [int(row[at]) if row[at].isdigit() else row[at] for at in places]


class Acknowledged:
    """What the operators were promised."""

    def __init__(self, log, p3):
        self.by_revision = {}
        self.refused_limits = set()
        starts = collections.defaultdict(list)
        for row in log:
            for result in row.get("answer", {}).get("results", []):
                turbine, limit_w = result["turbine"], row["sent"].get("power_limit_w")
                if result["outcome"] == "refused":
                    self.refused_limits.add((turbine, limit_w))
                elif result["outcome"] == "saved":
                    key = turbine, result["revision"]
                    p3.expect(key not in self.by_revision, "revision given out twice", *key)
                    self.by_revision[key] = result["start_cycle"], limit_w
                    starts[turbine].append((result["start_cycle"], result["revision"]))
        self.starts = {turbine: sorted(each) for turbine, each in starts.items()}

    def revision_due(self, turbine, cycle):
        starts = self.starts.get(turbine, [])
        begun = bisect.bisect_left(starts, (cycle + 1,))
        return starts[begun - 1][1] if begun else 0


def check_commands(table, acknowledged, p3):
    """Returns each turbine's commanded cycles, and the cycles of all stops."""
    commanded, stops = collections.defaultdict(list), []
    columns = "turbine", "cycle", "kind", "accepted", "revision"
    for turbine, cycle, kind, accepted, revision in rows_of(table, *columns):
        if not accepted:
            continue
        if kind != "control":
            stops.append(cycle)
            continue
        due = acknowledged.revision_due(turbine, cycle)
        p3.expect(revision >= due, "commanded without a saved revision", turbine, cycle, due)
        commanded[turbine].append(cycle)
    return commanded, stops


def check_decisions(table, acknowledged, end, p3):
    deciding_at_end = set()
    for turbine, cycle, revision in rows_of(table, "turbine", "cycle", "revision"):
        due = acknowledged.revision_due(turbine, cycle)
        p3.expect(revision >= due, "decided without a saved revision", turbine, cycle, due)
        if cycle >= end:
            deciding_at_end.add(turbine)
    # A unit that finds its setpoints lost decides nothing more, and so never a wrong revision.
    for turbine in acknowledged.starts:
        p3.expect(turbine in deciding_at_end, "no setpoints in force at the end", turbine)


def check_views(log, acknowledged, p3):
    """A lost revision's number is used again, so the values must be right too."""
    for view in (row["seen"] for row in log if "seen" in row):
        turbine, cycle, limit_w = view["turbine"], view["cycle"], view["power_limit_w"]
        refused = (turbine, limit_w) in acknowledged.refused_limits
        p3.expect(not refused, "a refused limit is in force", turbine, cycle)
        start, promised_w = acknowledged.by_revision.get((turbine, view["revision"]), (0, None))
        if promised_w and cycle >= start - START_LEAD_CYCLES:
            p3.expect(limit_w == promised_w, "a saved revision has another limit", turbine, cycle)


def service(summaries, commanded, stops):
    """Over the time that the operators watched."""
    first, end = summaries[0]["cycle"], summaries[-1]["cycle"]
    gaps, served = [], 0
    for turbine in range(summaries[0]["turbines"]):
        cycles = [cycle for cycle in commanded[turbine] if first <= cycle < end]
        served += len(cycles)
        gaps += [b - a - 1 for a, b in itertools.pairwise([first - 1, *cycles, end]) if b > a + 1]
    gaps = [gap for gap in gaps if gap * summaries[0]["cycle_us"] < SHORTEST_LEAP_US]
    return {
        "unserved_per_million": round(1e6 * sum(gaps) / max(served + sum(gaps), 1)),
        "stops": sum(first <= cycle < end for cycle in stops),
        "turbine_cycles": served + sum(gaps),
        "worst_gap": max(gaps, default=0),
        "gaps_over_two": sum(gap > PROMISED_GAP for gap in gaps),
        "commanded_at_end": summaries[-1]["commanded"],
        "whole_replicas_at_end": summaries[-1]["whole_replicas"],
    }


def setpoints(log):
    outcomes, waits_ms = collections.Counter(), []
    for row in (row for row in log if "power_limit_w" in row.get("sent", {})):
        result = row["answer"].get("results", [{"outcome": "unanswered"}])[0]
        outcomes[result["outcome"]] += 1
        if result["outcome"] == "saved":
            waits_ms.append(round(1e3 * (row["at_s"] - row["due_s"])))
    p99_ms = sorted(waits_ms)[len(waits_ms) * 99 // 100] if waits_ms else None
    return {"setpoints": outcomes, "setpoint_ack_ms_p99": p99_ms}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=pathlib.Path, help="has the CSV files and operators.jsonl")
    run = parser.parse_args().run

    log = list(map(json.loads, (run / "operators.jsonl").read_text().splitlines()))
    summaries = [row["summary"] for row in log if row.get("summary", {}).get("cycle")]
    p3 = Promise()
    acknowledged = Acknowledged(log, p3)
    commanded, stops = check_commands(run / "commands.csv", acknowledged, p3)
    check_decisions(run / "hashes.csv", acknowledged, summaries[-1]["cycle"], p3)
    check_views(log, acknowledged, p3)

    print(json.dumps(service(summaries, commanded, stops) | {"P3": p3.figures()} | setpoints(log)))
    sys.exit(0 if acknowledged.by_revision and not p3.breaches else 1)


if __name__ == "__main__":
    main()
