"""Checks that the report of a simulation or a drill is honest, by working out report.json and
faults.csv again from the other CSV files and the scenario."""

import csv
import math
from collections import Counter
from itertools import product

from judge import control
from judge.history import LOST_LIMIT, Answer, Request, Turbine, add_exports

LEAP_CYCLES = 10_000  # a restarted plant leaps over more numbers than this; they are not cycles


def table(folder, name):
    with open(folder / name, newline="") as file:
        return list(csv.DictReader(file))


def turbines_of(folder, report, scenario):
    turbines = [Turbine(number) for number in range(report["turbines"])]
    horizon = scenario.get("timing", {}).get("horizon_cycles", 0)
    add_exports(dict(enumerate(turbines)), folder, horizon)
    for row in table(folder, "setpoints.csv"):
        answer = Answer(row["outcome"], int(row["revision"] or 0), int(row["start_cycle"] or 0), 0)
        request = Request(row["request"], {}, 0, math.inf, [answer])
        turbines[int(row["turbine"])].requests.append(request)
    for event in (one for one in scenario.get("event", []) if one["do"] == "restart_turbine"):
        for turbine, n in product(turbines, range(event.get("times", 1))):
            sent = report["first_cycle"] + 100 * (event["at_s"] + n * event.get("every_s", 0))
            turbine.requests.append(Request("restart", {}, sent, 0, [Answer("unknown", 0, 0, 0)]))
    return turbines


def missed_cycles(turbine, report):
    """The cycles without a command, except those during a stop."""
    kinds = {row.cycle: row.kind for row in turbine.commands if row.accepted}
    missed, running = set(), True
    for cycle in range(report["first_cycle"], report["last_cycle"] + 1):
        if cycle in kinds:
            running = kinds[cycle] == "control"
        elif running:
            missed.add(cycle)
    return missed


def longest_run(cycles):
    length = {}
    for cycle in sorted(cycles):
        length[cycle] = length.get(cycle - 1, 0) + 1
    return max(length.values(), default=0)


def service_figures(folder, report, turbines):
    missed = [missed_cycles(turbine, report) for turbine in turbines]
    cycles = len(turbines) * (report["last_cycle"] - report["first_cycle"] + 1)
    hits = [
        (int(row["turbine"]), int(row["from_cycle"]))
        for row in table(folder, "faults.csv")
        if row["was_leader"] == "1" and row["do"] != "machine_stall"
    ]
    after = sum(len(missed[turbine] & set(range(at, at + 10))) for turbine, at in hits)
    return {
        "missed_per_million": 1e6 * sum(map(len, missed)) / cycles,
        "worst_gap": max(map(longest_run, missed)),
        "leader_faults": len(hits),
        "missed_per_leader_fault": after / max(1, len(hits)),
    }


def recomputed(folder, report, scenario, turbines):
    requests = table(folder, "setpoints.csv")
    outcomes = Counter(row["outcome"] for row in requests)
    stops = [stop for turbine in turbines for stop in control.stops(turbine)]
    stops = [stop for stop in stops if stop.cycle <= report["last_cycle"]]
    figures = {f"setpoints_{name}": outcomes[name] for name in ("saved", "refused", "unknown")}
    figures["safe_stops"] = len(stops)
    station, group = (scenario["array"].get(f"turbines_per_{it}", 1) for it in ("station", "controller"))
    firsts = [turbine for turbine in range(len(turbines)) if turbine % station % group == 0]
    figures["controller_processes"] = 3 * len(firsts)
    if all(stop.cycle + control.RIDE_THROUGH_CYCLES < report["last_cycle"] for stop in stops):
        figures["released_stops"] = sum(stop.is_short for stop in stops)
        figures["latched_stops"] = len(stops) - figures["released_stops"]
    verbs = {event["do"] for event in scenario.get("event", [])}
    if requests and not verbs & {
        "curtail",
        "restart_turbine",
    }:  # their rows would count as setpoints
        waits = sorted(int(row["answered_us"]) - int(row["sent_us"]) for row in requests)
        figures["setpoint_ack_ms_p99"] = waits[math.ceil(0.99 * len(waits)) - 1] / 1000
    window = range(report["first_cycle"], report["last_cycle"] + 1)
    if len(window) <= LEAP_CYCLES:
        commands = (row for turbine in turbines for row in control.accepted(turbine, "control"))
        served = sum(row.cycle in window for row in commands)
        rows = (row for turbine in turbines for row in turbine.commands if row.cycle in window)
        figures["deputy_commands"] = sum(row.reason == "deputy" for row in rows)
        figures["unserved_per_million"] = 1e6 * (1 - served / (len(turbines) * len(window)))
        if not report["needless_stops"]:
            figures |= service_figures(folder, report, turbines)
    return figures


def is_light_loss(event):
    slows = any(event.get(key) for key in ("delay_ms", "jitter_ms", "reorder_percent"))
    return event["do"] == "degrade" and event.get("loss_percent", 0) <= 1 and not slows


def stops_without_two_faults(folder, report, scenario, turbines):
    """Stops that are certainly needless. Random loss of 1% or less fails no replica."""
    faults = [
        (int(row["turbine"]), row.get("replica"), int(row["from_cycle"]), int(row["to_cycle"]))
        for row in table(folder, "faults.csv") + table(folder, "plant_faults.csv")
        if row["do"] == "machine_stall" or not is_light_loss(scenario["event"][int(row["event"])])
    ]
    for turbine in turbines:
        own = [fault[1:] for fault in faults if fault[0] == turbine.number]
        for stop in control.accepted(turbine, "safe_stop", "watchdog"):
            since = stop.cycle - LOST_LIMIT - control.WATCHDOG_CYCLES
            earlier = [(replica, last) for replica, first, last in own if first <= stop.cycle]
            replicas = {replica for replica, last in earlier if replica is None or last >= since}
            if stop.cycle <= report["last_cycle"] and None not in replicas and len(replicas) < 2:
                yield stop


def wrong_figures(folder, report, scenario, turbines):
    for key, value in recomputed(folder, report, scenario, turbines).items():
        if not math.isclose(report[key], value, rel_tol=1e-3, abs_tol=2e-3):
            yield f"{key} is {report[key]}, but the CSV files give {value}"
    needless = len(list(stops_without_two_faults(folder, report, scenario, turbines)))
    if report["needless_stops"] < needless:
        yield f"needless_stops is {report['needless_stops']}, but the CSV files show {needless}"


def named_replicas(selector, plan):
    """The (turbine, replica) pairs of a selector, or None if a draw or the leader decides them."""
    units = plan["units"]
    replicas = [
        (unit["turbine"], *replica) for unit in units for replica in enumerate(unit["hosts"])
    ]
    match selector.split(":"):
        case ["host", which] if which != "any":
            return {
                (turbine, replica)
                for turbine, replica, host in replicas
                if which in ("all", str(host))
            }
        case ["unit", which]:
            return {(int(which), replica) for replica in range(3)}
    return None


def wrong_faults(folder, report, scenario, plan):
    """Whether each kill and pause hit what it named, when and for as long as it said."""
    rows = [row for row in table(folder, "faults.csv") if row["do"] != "machine_stall"]
    for index, event in enumerate(scenario.get("event", [])):
        own = [row for row in rows if int(row["event"]) == index]
        if any(row["do"] != event["do"] for row in own):
            yield f"event {index} is on record under another verb"
        if event["do"] not in ("kill", "pause"):
            continue
        selectors = event["target"] if isinstance(event["target"], list) else [event["target"]]
        named = [named_replicas(selector, plan) for selector in selectors]
        hit = sorted((int(row["turbine"]), int(row["replica"])) for row in own)
        times = event.get("times", 1)
        if None not in named and hit != sorted([*set().union(*named)] * times):
            yield f"event {index} hit {hit}"
        if selectors[0].startswith("leader") and {row["was_leader"] for row in own} != {"1"}:
            yield f"event {index} did not hit leaders"
        due = [100 * (event["at_s"] + n * event.get("every_s", 0)) for n in range(times)]
        slack = 3 if report["simulated"] else 8
        for row in own:
            begin = int(row["from_cycle"])
            if min(abs(begin - report["first_cycle"] - at) for at in due) > slack:
                yield f"event {index} began in cycle {begin}"
            end = min(begin + event.get("for_ms", math.inf) / 10, report["last_cycle"])
            if int(row["to_cycle"]) < end - slack:
                yield f"event {index} ended early, in cycle {row['to_cycle']}"
