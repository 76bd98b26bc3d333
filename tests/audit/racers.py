"""Clients who race stops against orders to run and overload a turbine, and what is owed to them."""

import contextlib
import http.client
import json
import random
import time
from collections import Counter, defaultdict

from clients import NO_ANSWER, NOT_SENT, PATIENCE_S, RATED_W, connection_to, leave_no_port_waiting
from crew import Crew

RACES_PER_S = 8
FLOOD_PERIOD_S = 1.5
FLOOD_REQUESTS = 130  # a gateway lets 96 wait
FLOOD_LEAD_CYCLES = 30  # they all wait for this start cycle
FAILURES = OSError, http.client.HTTPException


class Racers(Crew):
    """They write to a socket without waiting for the answer, so they know what came first."""

    def work(self, seed):
        self._random = random.Random(f"racers {seed}")
        self.repeat(1 / RACES_PER_S, self._race)
        self.repeat(FLOOD_PERIOD_S, self._flood)

    def _write(self, gateway, turbine, change, keyed=False, **fields):
        """Returns what reads the answer."""
        access, key = self.clients.farm.access, keyed and f"{self._random.getrandbits(128):032x}"
        body = change | fields | {"turbines": [turbine]}
        request = {"path": "/setpoints", "body": body, "change": change, "key": key or None}
        attempt = {"gateway": gateway, "status": NOT_SENT, "text": "", "sent": time.monotonic()}
        self.clients.requests.append(request | {"attempts": [attempt], "is_racer": True})
        headers = {"Authorization": f"Bearer {access['token']}"}
        headers |= {"Idempotency-Key": key} if key else {}
        connection = connection_to(access["gateways"][gateway], PATIENCE_S)
        with contextlib.suppress(*FAILURES):
            connection.connect()
            leave_no_port_waiting(connection.sock)
            attempt["status"] = NO_ANSWER
            connection.request("POST", "/api/v1/setpoints", json.dumps(body), headers)
            attempt["written"] = time.monotonic()

        def read():
            with contextlib.suppress(*FAILURES), contextlib.closing(connection):
                response = connection.getresponse()
                attempt.update(text=response.read().decode(), status=response.status)
                attempt["retry_after"] = response.getheader("Retry-After")
            attempt["got"] = time.monotonic()

        return read

    def _race(self):
        turbine, draw = self.clients.pick(), self._random.choice
        run = self._write(draw([0, 1]), turbine, {"run": True}, keyed=draw([False, True]))
        time.sleep(draw([0, 0.003, 0.02]))
        self._write(draw([0, 1]), turbine, {"run": False})()
        run()
        self._write(draw([0, 1]), turbine, {"run": True})()

    def _flood(self):
        """In its midst come a stop, and a change to another turbine."""
        gateway, (turbine, other, *_) = self._random.randrange(2), self.clients.by_heat[::-1]
        if not (seen := self.clients.read("/cycles", gateway)):
            return
        start = seen["cycles"][turbine] + FLOOD_LEAD_CYCLES
        reads = [
            self._write(gateway, turbine, self._power(), n % 10 == 9, start_cycle=start)
            for n in range(FLOOD_REQUESTS)
        ]
        reads.append(self._write(gateway, turbine, {"run": False}))
        reads.append(self._write(gateway, other, self._power()))
        for read in reads:
            read()

    def _power(self):
        return {"power_limit_w": self._random.randrange(100_000, RATED_W)}


def answered(record):
    """Each racer's request that was answered for its turbine, with its attempt and that result."""
    for request in (one for one in record["requests"] if one.get("is_racer")):
        (attempt,) = request["attempts"]
        for result in json.loads(attempt["text"] or "{}").get("results", []):
            yield request, attempt, result


def no_earlier_run_undoes_a_stop(record):
    saved = defaultdict(list)
    for request, attempt, result in answered(record):
        if result["outcome"] == "saved":
            saved[result["turbine"], request["change"].get("run")].append(attempt | result)
    for turbine in {turbine for turbine, _ in saved}:
        for run in saved[turbine, True]:
            for stop in saved[turbine, False]:
                if run["written"] < stop["sent"] and run["revision"] > stop["revision"]:
                    yield f"turbine {turbine}: {run['revision']} undid the stop {stop['revision']}"


def overload_is_answered_as_documented(record):
    flooded = {one["body"]["turbines"][0] for one, *_ in answered(record) if is_flood(one)}
    for request, attempt, result in answered(record):
        if result.get("reason") != "busy" and attempt["status"] != 429:
            continue
        told = attempt["status"], result["outcome"], attempt["retry_after"]
        if told != ((503, "unknown", "1") if request["key"] else (429, "refused", "1")):
            yield f"{request['body']} with key {request['key']} was answered {told}"
        if request["change"] == {"run": False} or result["turbine"] not in flooded:
            yield f"{request['body']} was turned away as busy"


def a_stop_is_refused_only_without_a_majority(record):
    outages = [one for one in record["faults"] if one.get("may_refuse_stops")]
    for request, attempt, result in answered(record):
        if request["change"] != {"run": False} or result["outcome"] == "saved":
            continue
        if not any(
            it["begin"] < attempt["got"] and attempt["sent"] < it["healed"] for it in outages
        ):
            yield f"a stop was not saved, though its unit had a majority: {result}"


def is_flood(request):
    return "start_cycle" in request["body"]


def figures(record):
    counts = Counter()
    for request, attempt, result in answered(record):
        counts["racers told 429"] += attempt["status"] == 429
        counts["racers told 503 and busy"] += attempt["status"] == 503
        counts["racers told stopped_since"] += result.get("reason") == "stopped_since"
        counts["racers' stops issued again"] += "reissued" in result
        if request["change"] == {"run": False}:
            counts[f"racers' stops: {result['outcome']}"] += 1
    return counts


def forged(change, status, result, sent=0, retry_after="1"):
    attempt = {"status": status, "text": json.dumps({"results": [result | {"turbine": 0}]})}
    attempt |= {"sent": sent, "written": sent, "got": sent, "retry_after": retry_after}
    body = {"turbines": [0], "start_cycle": 1}
    return {"is_racer": True, "change": change, "key": None, "body": body, "attempts": [attempt]}


BUSY = {"outcome": "refused", "reason": "busy"}

# Each check, and requests that it must notice.
CHECKS = [
    (
        no_earlier_run_undoes_a_stop,
        forged({"run": True}, 200, {"outcome": "saved", "revision": 2}),
        forged({"run": False}, 200, {"outcome": "saved", "revision": 1}, sent=1),
    ),
    (overload_is_answered_as_documented, forged({"run": False}, 429, BUSY)),
    (overload_is_answered_as_documented, forged({}, 429, BUSY, retry_after=None)),
    (a_stop_is_refused_only_without_a_majority, forged({"run": False}, 409, BUSY)),
]


def judge(record):
    checks, counts = dict.fromkeys(check for check, *_ in CHECKS), figures(record)
    findings = [(check.__name__, text) for check in checks for text in check(record)]
    for check, *requests in CHECKS:
        if not any(check({"requests": requests, "faults": []})):
            findings.append(("audit", f"{check.__name__} does not notice a forgery"))
    for name in ("racers told 429", "racers told 503 and busy", "racers told stopped_since"):
        findings += [("audit", f"the load was too light: no {name}")] * (counts[name] == 0)
    return findings, counts
