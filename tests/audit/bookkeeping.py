"""Runs the checks of books.py, then shows on doctored copies of the record that each can fail."""

from collections import Counter

import books
from clerks import body_of


def every_try_gets(status):
    def forge(record):
        answer = {"status": status, "text": '{"role": "operator"}'}
        passes = record["passes"]
        return {"passes": [one | {"tries": [it | answer for it in one["tries"]]} for one in passes]}

    return forge


def requests_with(**fields):
    return lambda record: {"requests": [one | fields for one in record["requests"]]}


def answers_with(old, new):
    def doctored(attempts):
        return [one | {"text": one["text"].replace(old, new)} for one in attempts]

    return lambda record: {
        "requests": [one | {"attempts": doctored(one["attempts"])} for one in record["requests"]]
    }


def entries_with(**fields):
    return lambda record: {"trails": [[one | fields for one in record["trails"][0]], []]}


def alarms_forgotten(_):
    return {"alarms": [[], []]}


def deaf_all_along(_):
    return {"faults": [{"name": "deafen gateway 0", "held": 0, "released": float("inf")}]}


CHECKS = [
    (books.rights_follow_changes, every_try_gets(200)),
    (books.rights_follow_changes, every_try_gets(401)),
    (books.alarms_are_shared, alarms_forgotten),
    (books.trails_agree, entries_with()),
    (books.orders_are_in_the_trail, entries_with(turbines=[])),
    (books.orders_are_in_the_trail, entries_with(before={"power_limit_w": 1})),
    (books.deeds_are_in_the_trail, entries_with(outcome="refused")),
    (books.one_key_one_change, requests_with(key="the same")),
    (books.one_start_cycle, answers_with(',"results"', ',"start_cycle":1,"results"')),
    (books.one_start_cycle, answers_with('"saved"', '"saved","late":true')),
    (books.stops_are_not_held_up, answers_with('"saved"', '"refused","reason":"conflict"')),
    (books.the_deaf_show_nothing, deaf_all_along),
]


def findings(checks, record):
    """Its breaches, and then the forgeries of it that go unnoticed."""
    for check in dict(checks):
        yield from ((check.__name__, breach) for breach in dict.fromkeys(check(record)))
    for place, (check, forge) in enumerate(checks):
        known = set(check(record))
        if all(breach in known for breach in check(record | forge(record))):
            yield "audit", f"{check.__name__} does not notice forgery {place}"


def figures(record):
    counts = Counter({"audit entries": len(record["trails"][0])})
    counts["tries of a session or token"] = sum(len(one["tries"]) for one in record["passes"])
    counts["gateway faults"] = sum(len(fault["hit"]) for fault in books.gateway_faults(record))
    outcomes = (body_of(deed).get("outcome", "not done") for deed in record["deeds"])
    return counts + Counter(f"deeds of clerks: {outcome}" for outcome in outcomes)
