"""Checks of the gateways, on the clients' record: credentials, alarms, the audit trail, idempotency
keys, stops and overload. docs/api.md, docs/security.md and docs/watching.md make these promises."""

import json
import statistics
from collections import Counter, defaultdict

from harness.client import body_of, results_of
from judge.history import STATUS_PATHS, CycleClock, answered_readings, flat, rows_of

LAST_ENTRIES_S = 0.5  # documented as about 20 ms, but the machine may stall
STALE_S = 0.5  # 40 cycles, and the age of a cached answer
STOP_CYCLES = 10  # from asking to being in force; other changes take five
# How long after a group's first alarm another may join it. The other gateway may have raised that
# first alarm up to four reports later.
GROUP_CYCLES = range(-40, 201)


def gateway_faults(record):
    for fault in record["faults"]:
        hit = {node[1] for node in fault["nodes"] if node[0] == "gateway"}
        if hit := {0, 1} if fault["name"] == "power cut" else hit:
            yield fault | {"hit": hit}


def partitions(record):
    return [fault for fault in record["faults"] if fault["name"] == "partition the gateways"]


def near(fault, answer, until="healed"):
    return fault["begin"] - LAST_ENTRIES_S < answer["got"] and answer["sent"] < fault[until]


def only_copy_was_lost(record, answer):
    """A change that was not answered `saved` lasts only as long as the gateway that took it."""
    return body_of(answer)["outcome"] != "saved" and any(
        fault["kills"] and answer["gateway"] in fault["hit"] and near(fault, answer)
        for fault in gateway_faults(record)
    )


def reconnected_at(record, cut):
    """When each gateway had again saved a change on both disks, or a second after the cut had
    healed."""
    later = [action for action in record["actions"] if action["sent"] > cut["released"]]
    saved = [action for action in later if body_of(action).get("copies") == 2]
    times = (
        [action["got"] for action in saved if action["gateway"] == gateway] for gateway in (0, 1)
    )
    return max(min([*own, cut["healed"] + 1]) for own in times)


def must_be_known(record, answer, attempt):
    """Whether the gateway had to know of this change at the time of the attempt."""
    if not body_of(answer) or attempt["sent"] < answer["got"] or only_copy_was_lost(record, answer):
        return False
    if body_of(answer)["outcome"] == "saved" or attempt["gateway"] == answer["gateway"]:
        return True
    cuts = partitions(record)
    return all(
        reconnected_at(record, cut) < attempt["sent"]
        for cut in cuts
        if cut["begin"] < answer["got"]
    )


def describe(answer):
    outcome = body_of(answer)["outcome"]
    return f"{answer['path']} was {outcome} at gateway {answer['gateway']} at {answer['got']:.2f}"


def credentials_follow_changes(record):
    """A credential works at both gateways from its making to its end, and never after."""
    for one in record["credentials"]:
        made, end = one["made"], one["end"]
        for attempt in one["tries"]:
            where = f"gateway {attempt['gateway']} at {attempt['sent']:.2f}"
            demoted = end and end["body"] == {"role": "viewer"}
            role = body_of(attempt).get("role")
            if (
                end
                and must_be_known(record, end, attempt)
                and role
                and not (demoted and role == "viewer")
            ):
                yield f"{describe(end)}, but the credential is honoured by {where}"
            untouched = not end or demoted or attempt["got"] < end["sent"]
            if untouched and attempt["status"] == 401 and must_be_known(record, made, attempt):
                yield f"{describe(made)}, but is unknown to {where}"


def in_a_group(name, alarms):
    """Alarms of one kind that come within two seconds are shown as one, under another id."""
    kind, _, cycle = name.split("-")[:3]
    groups = (one for one in alarms.values() if "-x" in one["id"] and one["kind"] == kind)
    return name not in alarms and any(
        int(cycle) - one["raised_cycle"] in GROUP_CYCLES for one in groups
    )


def alarms_are_shared(record):
    """Both gateways list the same alarms, with every acknowledgement that was saved."""
    lists = [{alarm["id"]: alarm for alarm in alarms} for alarms in record["alarms"]]
    for gateway, alarms in enumerate(lists):
        for answer in filter(body_of, record["acknowledgements"]):
            shown = alarms.get(answer["alarm"], {})
            excused = in_a_group(answer["alarm"], alarms) or only_copy_was_lost(record, answer)
            if "acknowledged" not in shown and not excused:
                yield f"{describe(answer)}, but gateway {gateway} shows {shown.get('state')}"
    for name in lists[0].keys() ^ lists[1].keys():
        yield f"only one gateway has alarm {name}"


def trails_agree(record):
    trails = [{entry["id"]: entry for entry in trail} for trail in record["trails"]]
    for name in trails[0].keys() | trails[1].keys():
        if trails[0].get(name) != trails[1].get(name):
            yield f"the trails differ: {trails[0].get(name)} and {trails[1].get(name)}"


def entry_may_be_lost(record, answer):
    """The last entries of the audit trail may be lost if all gateways die at once."""
    return any(
        fault["kills"] and len(fault["hit"]) == 2 and near(fault, answer, "end")
        for fault in gateway_faults(record)
    )


def took_effect(attempt):
    saved = any(result["outcome"] == "saved" for result in results_of(attempt))
    return saved or attempt["text"] == '{"done": true}'


def orders_are_in_the_trail(record):
    """Each order that took effect has an entry, with the right values from before it."""
    entries = defaultdict(list)
    for entry in (entry for entry in record["trails"][0] if isinstance(entry.get("after"), dict)):
        entries[str(sorted(flat(entry["after"]).items())), str(entry.get("turbines"))].append(entry)
    for request in (request for request in record["requests"] if request["change"]):
        own = entries[str(sorted(request["change"].items())), str(request["body"]["turbines"])]
        saved = list(filter(took_effect, request["attempts"]))
        if not saved:
            continue
        if all(entry["outcome"] == "refused" for entry in own):
            if not any(entry_may_be_lost(record, one) for one in request["attempts"]):
                yield f"{request['change']} was saved at {saved[0]['got']:.2f}; the trail has {own}"
        name = json.loads(saved[0]["text"]).get("id")
        for entry in (one for one in own if one.get("detail", "").startswith(f"request {name}")):
            yield from wrong_befores(
                entry, [one for one in saved if one["gateway"] == entry["gateway"]]
            )


def wrong_befores(entry, attempts):
    """Compares the entry with its answer's `previous`, which setpoints.py checks in turn."""
    before = entry.get("before") if entry["outcome"] == "saved" else None
    for results in map(results_of, attempts if before else []):
        befores = before if isinstance(before, list) else [before] * len(results)
        for result, values in zip(results, befores):
            if values and "previous" in result and flat(values) != flat(result["previous"]):
                yield f"entry {entry['id']} has {values} before, but it was {result['previous']}"


def actions_are_in_the_trail(record):
    entries = (entry for entry in record["trails"][0] if entry["outcome"] != "refused")
    noted = {f"{entry['action']} {entry.get('subject', entry['who'])}" for entry in entries}
    for action in filter(body_of, record["actions"]):
        if action["entry"] not in noted and not entry_may_be_lost(record, action):
            yield f"{describe(action)}, but the trail has no {action['entry']}"


def one_key_one_change(record):
    """A key saves one body. Partitioned gateways may each save one, for different turbines."""
    spans = [(cut["begin"], reconnected_at(record, cut)) for cut in partitions(record)]
    firsts = {}
    for request in (request for request in record["requests"] if request.get("key")):
        if not (saved := next(filter(took_effect, request["attempts"]), None)):
            continue
        first, earlier = firsts.setdefault(request["key"], (request, saved))
        partitioned = earlier["gateway"] != saved["gateway"] and any(
            all(begin < one["got"] and one["sent"] < end for one in (earlier, saved))
            for begin, end in spans
        )
        shared = set(first["body"]["turbines"]) & set(request["body"]["turbines"])
        if first is not request and (shared or not partitioned):
            yield f"key {request['key']} saved {first['body']} and {request['body']}"


def one_start_cycle(record):
    """Every turbine starts at the cycle that the answer names, or is marked late. Retries by id are
    left out, because each names a start cycle of its own."""
    for request in (one for one in record["requests"] if len(one["body"]["turbines"]) > 1):
        if not request["change"] or "id" in request["body"] and len(request["attempts"]) > 1:
            continue
        for attempt in filter(took_effect, request["attempts"]):
            named = json.loads(attempt["text"]).get("start_cycle")
            timely = [one for one in results_of(attempt) if not one.get("late")]
            starts = {one["start_cycle"] for one in timely if one["outcome"] == "saved"}
            if starts - {named}:
                yield f"{request['change']} names cycle {named}, and starts at {starts}, none late"
            for one in results_of(attempt):
                if one.get("late") and one["start_cycle"] <= named:
                    yield f"{request['change']} names cycle {named}, and calls this late: {one}"


def stops_are_not_held_up(record):
    """A stop is never refused for a conflict or a key, nor slowed by the other gateway's
    absence."""
    stops = [one["attempts"][0] for one in record["requests"] if one["change"] == {"run": False}]
    for result in (result for stop in stops for result in results_of(stop)):
        if result.get("reason") in ("conflict", "start_too_far", "key_unchecked"):
            yield f"a stop is {result['outcome']}: {result['reason']}"
    yield from (
        f"a stop gets {stop['text']}" for stop in stops if stop["status"] in (400, 429, 503)
    )
    clock = CycleClock(answered_readings(record))
    for fault in (fault for fault in gateway_faults(record) if "held" in fault):
        waits = [
            result["start_cycle"] - clock.cycle(result["turbine"], stop["sent"])
            for stop in stops
            for result in results_of(stop)
            if stop["gateway"] not in fault["hit"] and result["outcome"] == "saved"
            if fault["held"] < stop["sent"] < fault["released"]
        ]
        if len(waits) >= 5 and statistics.median(waits) > STOP_CYCLES:
            yield f"stops wait {statistics.median(waits):.0f} cycles during: {fault['name']}"


def isolated_gateway_shows_no_data(record):
    for fault in (
        fault for fault in record["faults"] if fault["name"] == "cut gateway 0 off from the units"
    ):
        for one in (one for one in answered_readings(record) if one["gateway"] == 0):
            during = fault["held"] + STALE_S < one["sent"] and one["got"] < fault["released"]
            rows = rows_of(one) if during and one["path"].startswith(STATUS_PATHS) else []
            if any(row.get("condition", "stale") != "stale" or "power_w" in row for row in rows):
                yield f"{one['path']} looks live at a gateway that receives no reports"


def confirmed_changes_survive(state):
    """For one gateway after a real power cut; see bench/machines/power_cut.py."""
    for place, one in enumerate(state["confirmed"], 1):
        if "token" in one and (status := state["statuses"][one["token"]]) != one["status"]:
            yield f"gateway {state['gateway']} answers {status} to the token of line {place}"
        if one.get("revision", 0) > state["revision"]:
            yield f"gateway {state['gateway']} lacks revision {one['revision']}"


def figures(record):
    counts = Counter({"audit entries": len(record["trails"][0])})
    counts["tries of a session or token"] = sum(len(one["tries"]) for one in record["credentials"])
    counts["gateway faults"] = sum(len(fault["hit"]) for fault in gateway_faults(record))
    outcomes = (body_of(action).get("outcome", "not done") for action in record["actions"])
    return counts + Counter(f"audited actions: {outcome}" for outcome in outcomes)


# The checks below are for the requests of load.RaceClients.


def race_results(record):
    """Each racing request that has a result, with its attempt and that result."""
    for request in (one for one in record["requests"] if one.get("is_race")):
        (attempt,) = request["attempts"]
        for result in json.loads(attempt["text"] or "{}").get("results", []):
            yield request, attempt, result


def no_earlier_run_undoes_a_stop(record):
    saved = defaultdict(list)
    for request, attempt, result in race_results(record):
        if result["outcome"] == "saved":
            saved[result["turbine"], request["change"].get("run")].append(attempt | result)
    for turbine in {turbine for turbine, _ in saved}:
        for run in saved[turbine, True]:
            for stop in saved[turbine, False]:
                if run["written"] < stop["sent"] and run["revision"] > stop["revision"]:
                    yield f"turbine {turbine}: {run['revision']} undid the stop {stop['revision']}"


def overload_is_answered_as_documented(record):
    flooded = {one["body"]["turbines"][0] for one, *_ in race_results(record) if is_flood(one)}
    for request, attempt, result in race_results(record):
        if result.get("reason") != "busy" and attempt["status"] != 429:
            continue
        fields = attempt["status"], result["outcome"], attempt["retry_after"]
        if fields != ((503, "unknown", "1") if request["key"] else (429, "refused", "1")):
            yield f"{request['body']} with key {request['key']} was answered {fields}"
        if request["change"] == {"run": False} or result["turbine"] not in flooded:
            yield f"{request['body']} was turned away as busy"


def a_stop_is_refused_only_without_a_majority(record):
    outages = [one for one in record["faults"] if one.get("may_refuse_stops")]
    for request, attempt, result in race_results(record):
        if request["change"] != {"run": False} or result["outcome"] == "saved":
            continue
        if not any(
            it["begin"] < attempt["got"] and attempt["sent"] < it["healed"] for it in outages
        ):
            yield f"a stop was not saved, though its unit had a majority: {result}"


def is_flood(request):
    return "start_cycle" in request["body"]


def race_figures(record):
    counts = Counter()
    for request, attempt, result in race_results(record):
        counts["races answered 429"] += attempt["status"] == 429
        counts["races answered 503"] += attempt["status"] == 503
        counts["races answered stopped_since"] += result.get("reason") == "stopped_since"
        counts["racing stops issued again"] += "reissued" in result
        if request["change"] == {"run": False}:
            counts[f"racing stops: {result['outcome']}"] += 1
    return counts


def races_met_every_answer(record):
    """Otherwise the checks above had nothing to judge."""
    counts = race_figures(record)
    for name in ("races answered 429", "races answered 503", "races answered stopped_since"):
        if counts[name] == 0:
            yield f"the load was too light: no {name}"
