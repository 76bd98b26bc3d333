#!/usr/bin/env python3
"""Loads an array through its gateways, and prints what was sent and what came back as JSON lines.

Setpoints leave on time whether or not earlier ones were answered, and each has a power limit of its
own. One whose fate is unknown is sent to the next gateway under the same idempotency key. One
operator watches the array, and restarts the turbines that have stopped. SIGTERM ends the load early.
"""

import argparse
import concurrent.futures
import contextlib
import http.client
import itertools
import json
import pathlib
import random
import signal
import ssl
import threading
import time
import uuid

ZIPF = 1.1
LOOK_PERIOD_S = 0.2
RESTART_PERIOD_S = 1
WATCH_PERIOD_S = 0.1
PATIENCE_S = 15


def failure_in(answer):
    """Why it leaves a change's outcome unknown, if it does."""
    unknown = [each for each in answer.get("results", []) if each["outcome"] == "unknown"]
    return unknown[0].get("reason", "unknown") if unknown else answer.get("failure")


class ControlRoom:
    def __init__(self, gateways, token, authority, duration_s):
        self.tls = ssl.create_default_context(cafile=authority) if authority else None
        self.duration_s = duration_s
        self.gateways = gateways
        self.headers = {"Authorization": f"Bearer {token}"}
        self.began = time.monotonic()
        self.printing = threading.Lock()
        self.pool = concurrent.futures.ThreadPoolExecutor(max_workers=1000)

    def connect(self, gateway):
        if not self.tls:
            return http.client.HTTPConnection(gateway, timeout=PATIENCE_S)
        return http.client.HTTPSConnection(gateway, timeout=PATIENCE_S, context=self.tls)

    def now_s(self):
        return time.monotonic() - self.began

    def note(self, **row):
        with self.printing:
            print(json.dumps({"at_s": round(self.now_s(), 4), **row}))

    def exchange(self, gateway, path, body=None, headers=()):
        """The gateway's answer, or {"failure": why there was none}."""
        method, text = ("POST", json.dumps(body).encode()) if body else ("GET", None)
        with contextlib.closing(self.connect(gateway)) as connection:
            try:
                connection.request(method, f"/api/v1/{path}", text, self.headers | dict(headers))
                response = connection.getresponse()
                answer = json.load(response)
            except (OSError, http.client.HTTPException) as error:
                return {"failure": type(error).__name__}
        return {"failure": "unavailable"} if response.status == 503 else answer

    def read(self, path):
        """The answer of a gateway drawn at random, or {} if it gave none."""
        answer = self.exchange(random.choice(self.gateways), path)
        return {} if "failure" in answer else answer

    def change(self, path, body, due_s):
        """Tries each gateway in turn, and the first once more, until one knows the outcome."""
        key, failures = {"Idempotency-Key": str(uuid.uuid4())}, []
        gateways = random.sample(self.gateways, len(self.gateways))
        for gateway in gateways + gateways[:1]:
            answer = self.exchange(gateway, path, body, key)
            if not (failure := failure_in(answer)):
                break
            failures.append(failure)
        self.note(due_s=due_s, sent=body, answer=answer, failures=failures)

    def send(self, path, body):
        self.pool.submit(self.change, path, body, self.now_s())

    def look_on(self, gateway):
        """Fetches the whole array ten times a second, as an operator's screen would."""
        connection = self.connect(gateway)
        while self.now_s() < self.duration_s:
            try:
                connection.request("GET", "/api/v1/status", None, self.headers)
                connection.getresponse().read()
            except (OSError, http.client.HTTPException):
                connection.close()
            time.sleep(WATCH_PERIOD_S)

    def watch(self):
        """Notes the totals at each look, and a turbine's setpoints whenever they have changed."""
        shown = {}
        restarted_s = 0
        while self.now_s() < self.duration_s:
            time.sleep(LOOK_PERIOD_S)
            if not (status := self.read("status")):
                continue
            self.note(summary=status["summary"])
            for view in status["turbines"]:
                setpoints = view.get("revision"), view.get("power_limit_w")
                if view["condition"] == "commanded" and shown.get(view["turbine"]) != setpoints:
                    shown[view["turbine"]] = setpoints
                    self.note(seen=view)
            stopped = [it["turbine"] for it in status["turbines"] if it["state"] == "safe_stop"]
            if stopped and self.now_s() > restarted_s + RESTART_PERIOD_S:
                restarted_s = self.now_s()
                self.send("restart", {"turbines": stopped})

    def set_limits(self, turbines, per_s):
        weights = list(itertools.accumulate(rank**-ZIPF for rank in range(1, turbines + 1)))
        due_s = self.now_s()
        for limit_w in itertools.cycle(range(300_000, 500_000)):
            due_s += random.expovariate(per_s)
            if due_s > self.duration_s:
                return
            time.sleep(max(due_s - self.now_s(), 0))
            chosen = random.choices(range(turbines), cum_weights=weights)
            self.send("setpoints", {"turbines": chosen, "power_limit_w": limit_w})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateways", nargs="+", required=True, metavar="IP:PORT")
    parser.add_argument("--token-file", type=pathlib.Path, required=True)
    parser.add_argument("--ca", help="the site's authority.crt; gateways on loopback need none")
    parser.add_argument("--setpoints-per-s", type=float, default=200)
    parser.add_argument("--duration", type=float, default=60, help="seconds")
    parser.add_argument(
        "--onlookers", type=int, default=0, help="further operators, who only watch"
    )
    flags = parser.parse_args()

    room = ControlRoom(
        flags.gateways, flags.token_file.read_text().strip(), flags.ca, flags.duration
    )
    signal.signal(signal.SIGTERM, lambda *_: setattr(room, "duration_s", 0))
    if not (turbines := room.read("summary").get("turbines")):
        parser.error("a gateway did not answer, or refused the token")
    watcher = threading.Thread(target=room.watch)
    watcher.start()
    for gateway in itertools.islice(itertools.cycle(flags.gateways), flags.onlookers):
        room.pool.submit(room.look_on, gateway)
    room.set_limits(turbines, flags.setpoints_per_s)
    watcher.join()
    room.pool.shutdown()


if __name__ == "__main__":
    main()
