"""Reads what an array says about its stored data, in the same way from every release.

make_fixtures.py keeps what an old release said, and upgrade_test.py asks this build the same.
"""

import csv
import hashlib
import json
import os
import sys
import time
from datetime import datetime, timedelta, timezone
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "system"))

from harness.client import body_of  # noqa: E402
from harness.launcher import eventually  # noqa: E402

FIXTURES = Path(__file__).resolve().parent / "fixtures"
TURBINES, HOSTS = 6, 4
STOPPED, LOCKED, LATCHED, RESTARTED, OTHER_LAW = 1, 2, 3, 4, 5  # turbines
PASSWORD = "a throw-away password"

# Tokens, alarms and shelvings expire, so a fixture is made on one evening, and a test opens it
# just after the next midnight. A test therefore adds nothing to the fixture's day.
MADE_AT = datetime(2027, 1, 1, 23, 50, tzinfo=timezone.utc)
OPENED_AT = MADE_AT + timedelta(minutes=20)

SETPOINTS = "turbine", "power_limit_w", "speed_limit_urad_s", "run", "law", "restarts"
ALARM = "id", "kind", "turbines", "hosts", "stops", "raised_utc_ms", "acknowledged"


def set_wall_clock(instant, library):
    """Processes that start from now on see a wall clock that shows this instant now."""
    shift_s = round(instant.timestamp() - time.time())
    os.environ |= {"LD_PRELOAD": str(library), "WALL_CLOCK_SHIFT_S": str(shift_s)}


def only(row, keys):
    return {key: row[key] for key in keys if key in row}


def read(client, gateway, path):
    """The answer, or {} from a release that has no such route."""

    def settled():
        answer = client.ask(gateway, path)
        return answer["status"] in (200, 404) and answer

    return body_of(eventually(settled, path))


def turbine_facts(client, gateway=0):
    """What the units and turbines have stored."""
    status = read(client, gateway, "/status")["turbines"]
    parameters = read(client, gateway, "/parameters")["turbines"]
    locks = read(client, gateway, "/locks").get("locks", [])
    return {
        "setpoints": [only(row, SETPOINTS) for row in status],
        "parameters": [only(row, ("turbine", "parameters")) for row in parameters],
        "locks": [only(row, ("turbine", "holder", "reason", "since_utc_ms")) for row in locks],
    }


def latched_stops(client, gateway=0):
    status = read(client, gateway, "/status")["turbines"]
    return [only(row, ("turbine", "stop")) for row in status if "stop" in row]


def held_turbines(client):
    """How many have all their replicas, and await a gateway."""
    rows = read(client, 0, "/status")["turbines"]
    return sum(bool(row.get("awaits_locks")) and row["whole_replicas"] == 3 for row in rows)


def ledger_facts(client, gateway):
    """What the gateways share, and a backup holds."""

    def rows(path, key):
        return read(client, gateway, path).get(key, [])

    alarms = rows("/alarms?show=all&limit=1000", "alarms")
    return {
        "accounts": rows("/accounts", "accounts"),
        "tokens": rows("/tokens", "tokens"),
        "audit": rows("/audit?limit=1000", "entries"),
        "alarms": [only(row, ALARM) for row in alarms],
        "shelved": [row["id"] for row in rows("/alarms?show=shelved", "alarms")],
        "logbook": rows("/logbook", "entries"),
        "export_limit": only(read(client, gateway, "/export-limit"), ("limit_w", "ramp_w_s", "by")),
        "webhook": only(read(client, gateway, "/webhook"), ("url", "priority")),
    }


def history_facts(client, gateway, from_utc_ms, to_utc_ms):
    """What one gateway has recorded for itself."""
    span = f"history?from_utc_ms={from_utc_ms}&to_utc_ms={to_utc_ms}"
    listed = read(client, gateway, "/stops")["stops"]
    stops = [only(row, ("id", "turbine", "cause")) for row in listed]
    turbine = read(client, gateway, f"/turbines/0/{span}")
    return {
        "names": read(client, gateway, "/names"),
        "stops": stops,
        "recordings": [read(client, gateway, f"/stops/{row['id']}")["cycles"] for row in stops],
        "flows": [flow for flow in read(client, gateway, f"/{span}")["flow_mm_s"] if flow],
        "pitches": [pitch for pitch in turbine["pitch_mdeg"] if pitch],
        "events": [{key: row[key] for key in row.keys() - {"utc_ms"}} for row in turbine["events"]],
    }


def energy_facts(client, gateway):
    return only(read(client, gateway, f"/report?day={MADE_AT.date()}"), ("energy_kwh", "time_s"))


def table_facts(file, columns=None):
    """An exported table: its columns, how many rows it has, and a digest of them."""
    with open(file) as text:
        table = csv.DictReader(text)
        columns = columns or table.fieldnames
        rows = [[row[name] for name in columns] for row in table]
    digest = hashlib.sha256(json.dumps(rows).encode()).hexdigest()
    return {"columns": columns, "rows": len(rows), "sha256": digest}


def missing(old, new, where=""):
    """Yields each fact of `old` that `new` lacks. `new` may have more keys and more rows."""
    if isinstance(old, dict) and isinstance(new, dict):
        for key, value in old.items():
            yield from missing(value, new.get(key), f"{where}/{key}")
    elif isinstance(old, list) and isinstance(new, list):
        for row in old:
            if not any(row == other or not any(missing(row, other)) for other in new):
                yield f"{where} lacks {str(row)[:400]}, and has {str(new)[:800]}"
    elif old != new:
        yield f"{where} was {old}, and is {new}"
