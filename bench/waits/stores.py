"""Fills a gateway's stores as a year of service would, with values drawn anew each time."""

import contextlib
import json
import random
import sqlite3
import struct
import time
from collections.abc import Iterator
from pathlib import Path

DAY_S = 86_400
TREND_TIERS = {1: 7_200, 10: 8_640, 300: 8_928}  # the steps kept, by their length in seconds
SERIES_PER_ROW, QUANTITIES = 32, 6
EVENTS_KEPT = 250_000
ENERGY_PERIODS = {600: 2 * 144, DAY_S: 400}  # of the short ones, enough for a day's report
ORDERS_PER_SEGMENT = 100
FOREVER_MS = 50 * 365 * DAY_S * 1_000


@contextlib.contextmanager
def opened(file: Path) -> Iterator[sqlite3.Connection]:
    with contextlib.closing(sqlite3.connect(file)) as database, database:
        yield database


def skewed(turbines: int, count: int) -> list[int]:
    """Turbine 0 is the busiest, and the last is the quietest."""
    weights = [(rank + 1) ** -1.1 for rank in range(turbines)]
    return random.choices(range(turbines), weights, k=count)


def fill_history(file: Path, turbines: int, share: float) -> None:
    values = [random.uniform(0, 500_000) for _ in range(SERIES_PER_ROW * QUANTITIES)]
    means, now_s = struct.pack(f"{len(values)}f", *values), int(time.time())
    trends = (
        (step, (now_s // step - back) * step, first, means)
        for step, kept in TREND_TIERS.items()
        for back in range(int(kept * share), 0, -1)
        for first in range(0, turbines + 1, SERIES_PER_ROW)
    )
    spacing_ms = 1_000 * DAY_S // EVENTS_KEPT
    events = (
        (1_000 * (now_s - DAY_S) + spacing_ms * number, turbine, json.dumps({"revision": number}))
        for number, turbine in enumerate(skewed(turbines, EVENTS_KEPT))
    )
    with opened(file) as database:
        database.executemany("INSERT OR IGNORE INTO trends VALUES (?, ?, ?, ?)", trends)
        database.executemany(
            "INSERT OR IGNORE INTO events VALUES ('setpoint', ?, ?, 1, ?, 1)", events
        )


def fill_energy(file: Path, turbines: int) -> None:
    now_s = int(time.time())
    rows = (
        (length_s, (now_s // length_s - back) * length_s * 1_000, turbine, random.getrandbits(18))
        for length_s, kept in ENERGY_PERIODS.items()
        for back in range(kept, 0, -1)
        for turbine in range(turbines)
    )
    with opened(file) as database:
        database.executemany(
            "INSERT OR IGNORE INTO totals VALUES (?1, ?2, ?3, ?4 * ?1, 0, 1000 * ?1, 1000 * ?1,"
            " 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0)",
            rows,
        )


def trail_segments(turbines: int, orders: int) -> Iterator[dict[str, object]]:
    """The log of an earlier gateway, as `tidal restore` would send it: an order in each second."""
    log, first_ms = random.getrandbits(52), int(time.time() - orders - 600) * 1_000
    rows: list[dict[str, object]] = []
    for order, turbine in enumerate(skewed(turbines, orders), 1):
        utc_ms = first_ms + 1_000 * order
        dates = {"tick": 1_000 * utc_ms, "utc_ms": utc_ms, "expires_utc_ms": utc_ms + FOREVER_MS}
        before = {"power_limit_w": random.randrange(500_000)}
        deed = {
            "action": "setpoints",
            "after": {"power_limit_w": random.randrange(500_000)},
            "before": before,
            "cycle": order,
            "from": "192.0.2.7",
            "gateway": 0,
            "outcome": "begun",
            "turbines": [turbine],
            "who": f"operator-{random.randrange(40)}",
        }
        detail = f"request {random.getrandbits(64):016x}: 1 saved"
        result = {"before": before, "cycle": order, "detail": detail, "outcome": "saved"}
        for number, kind, body in (2 * order - 1, "deed", deed), (2 * order, "conclusion", result):
            text = json.dumps(body, separators=(",", ":"))
            rows.append({"number": number, "kind": kind, "body": text, **dates})
        if order % ORDERS_PER_SEGMENT == 0 or order == orders:
            yield {"life": log, "after": 2 * order - len(rows), "through": 2 * order, "rows": rows}
            rows = []
