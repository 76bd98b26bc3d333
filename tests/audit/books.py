"""What clients were told about rights, keys and alarms, against the gateways' books in the end."""

import json
import statistics
from collections import defaultdict

from clerks import body_of
from evidence import STATUS_PATHS, Calendar, answered_readings, flat, rows_of

LAST_ENTRIES_S = 0.5  # "about 20 ms", on a machine that may stall
STALE_S = 0.5  # 40 cycles, and the age of a cached answer
STOP_CYCLES = 10  # from asking to being in force; other changes take five
# From a group's first alarm, which another gateway may have raised up to four reports later.
GROUP_CYCLES = range(-40, 201)


def gateway_faults(record):
    for fault in record["faults"]:
        hit = {node[1] for node in fault["nodes"] if node[0] == "gateway"}
        if hit := {0, 1} if fault["name"] == "power cut" else hit:
            yield fault | {"hit": hit}


def partings(record):
    return [fault for fault in record["faults"] if fault["name"] == "part the gateways"]


def near(fault, answer, until="healed"):
    return fault["begin"] - LAST_ENTRIES_S < answer["got"] and answer["sent"] < fault[until]


def only_copy_died(record, answer):
    """An answer short of `saved` is good for as long as the gateway that gave it lives."""
    return body_of(answer)["outcome"] != "saved" and any(
        fault["kills"] and answer["gateway"] in fault["hit"] and near(fault, answer)
        for fault in gateway_faults(record)
    )


def met_again(record, cut):
    """When each gateway had again got a change onto both disks, or been in touch for a second."""
    later = [deed for deed in record["deeds"] if deed["sent"] > cut["released"]]
    saved = [deed for deed in later if body_of(deed).get("copies") == 2]
    times = ([deed["got"] for deed in saved if deed["gateway"] == gateway] for gateway in (0, 1))
    return max(min([*own, cut["healed"] + 1]) for own in times)


def binds(record, answer, attempt):
    """Whether a gateway had to know of this change when it was tried."""
    if not body_of(answer) or attempt["sent"] < answer["got"] or only_copy_died(record, answer):
        return False
    if body_of(answer)["outcome"] == "saved" or attempt["gateway"] == answer["gateway"]:
        return True
    cuts = partings(record)
    return all(
        met_again(record, cut) < attempt["sent"] for cut in cuts if cut["begin"] < answer["got"]
    )


def told(answer):
    outcome = body_of(answer)["outcome"]
    return f"{answer['path']} was {outcome} at gateway {answer['gateway']} at {answer['got']:.2f}"


def rights_follow_changes(record):
    for one in record["passes"]:
        made, end = one["made"], one["end"]
        for attempt in one["tries"]:
            where = f"gateway {attempt['gateway']} at {attempt['sent']:.2f}"
            demoted = end and end["body"] == {"role": "viewer"}
            role = body_of(attempt).get("role")
            if end and binds(record, end, attempt) and role and not (demoted and role == "viewer"):
                yield f"{told(end)}, but the right is honoured by {where}"
            untouched = not end or demoted or attempt["got"] < end["sent"]
            if untouched and attempt["status"] == 401 and binds(record, made, attempt):
                yield f"{told(made)}, but is unknown to {where}"


def in_a_group(name, alarms):
    """Alarms of one kind that come within two seconds are shown as one, under another id."""
    kind, _, cycle = name.split("-")[:3]
    groups = (one for one in alarms.values() if "-x" in one["id"] and one["kind"] == kind)
    return name not in alarms and any(
        int(cycle) - one["raised_cycle"] in GROUP_CYCLES for one in groups
    )


def alarms_are_shared(record):
    lists = [{alarm["id"]: alarm for alarm in alarms} for alarms in record["alarms"]]
    for gateway, alarms in enumerate(lists):
        for answer in filter(body_of, record["acknowledgements"]):
            shown = alarms.get(answer["alarm"], {})
            excused = in_a_group(answer["alarm"], alarms) or only_copy_died(record, answer)
            if "acknowledged" not in shown and not excused:
                yield f"{told(answer)}, but gateway {gateway} shows {shown.get('state')}"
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


def results_of(attempt):
    return json.loads(attempt["text"] or "{}").get("results", [])


def took_effect(attempt):
    saved = any(result["outcome"] == "saved" for result in results_of(attempt))
    return saved or attempt["text"] == '{"done": true}'


def orders_are_in_the_trail(record):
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
    """Compares the entry with its answer's `previous`, whose own truth edits.py checks."""
    before = entry.get("before") if entry["outcome"] == "saved" else None
    for results in map(results_of, attempts if before else []):
        befores = before if isinstance(before, list) else [before] * len(results)
        for result, values in zip(results, befores):
            if values and "previous" in result and flat(values) != flat(result["previous"]):
                yield f"entry {entry['id']} has {values} before, but it was {result['previous']}"


def deeds_are_in_the_trail(record):
    entries = (entry for entry in record["trails"][0] if entry["outcome"] != "refused")
    noted = {f"{entry['action']} {entry.get('subject', entry['who'])}" for entry in entries}
    for deed in filter(body_of, record["deeds"]):
        if deed["entry"] not in noted and not entry_may_be_lost(record, deed):
            yield f"{told(deed)}, but the trail has no {deed['entry']}"


def one_key_one_change(record):
    """Except that parted gateways can each save a body, if the two name different turbines."""
    spans = [(cut["begin"], met_again(record, cut)) for cut in partings(record)]
    firsts = {}
    for request in (request for request in record["requests"] if request.get("key")):
        if not (saved := next(filter(took_effect, request["attempts"]), None)):
            continue
        first, earlier = firsts.setdefault(request["key"], (request, saved))
        parted = earlier["gateway"] != saved["gateway"] and any(
            all(begin < one["got"] and one["sent"] < end for one in (earlier, saved))
            for begin, end in spans
        )
        shared = set(first["body"]["turbines"]) & set(request["body"]["turbines"])
        if first is not request and (shared or not parted):
            yield f"key {request['key']} saved {first['body']} and {request['body']}"


def one_start_cycle(record):
    """Retries by id are left out: they do not repeat the start cycle, and so name their own."""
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
    stops = [one["attempts"][0] for one in record["requests"] if one["change"] == {"run": False}]
    for result in (result for stop in stops for result in results_of(stop)):
        if result.get("reason") in ("conflict", "start_too_far", "key_unchecked"):
            yield f"a stop is {result['outcome']}: {result['reason']}"
    yield from (
        f"a stop gets {stop['text']}" for stop in stops if stop["status"] in (400, 429, 503)
    )
    calendar = Calendar(answered_readings(record))
    for fault in (fault for fault in gateway_faults(record) if "held" in fault):
        waits = [
            result["start_cycle"] - calendar.cycle(result["turbine"], stop["sent"])
            for stop in stops
            for result in results_of(stop)
            if stop["gateway"] not in fault["hit"] and result["outcome"] == "saved"
            if fault["held"] < stop["sent"] < fault["released"]
        ]
        if len(waits) >= 5 and statistics.median(waits) > STOP_CYCLES:
            yield f"stops wait {statistics.median(waits):.0f} cycles during: {fault['name']}"


def the_deaf_show_nothing(record):
    for fault in (fault for fault in record["faults"] if fault["name"] == "deafen gateway 0"):
        for one in (one for one in answered_readings(record) if one["gateway"] == 0):
            during = fault["held"] + STALE_S < one["sent"] and one["got"] < fault["released"]
            rows = rows_of(one) if during and one["path"].startswith(STATUS_PATHS) else []
            if any(row.get("condition", "stale") != "stale" or "power_w" in row for row in rows):
                yield f"{one['path']} looks live at a gateway that hears nothing"
