"""The clients of a benchmark."""

import itertools
import os
import random
import time
import uuid

from harness.client import (
    CONNECTION_ERRORS,
    NO_ANSWER,
    NOT_SENT,
    RATED_W,
    WATCH_PERIOD_S,
    connection_to,
    results_of,
)
from harness.launcher import LONG_WAIT_S
from harness.load.process import ClientProcess


class SteadyOperators(ClientProcess):
    """The benchmarks' load, of which nothing should be refused: power limits that are all
    different, sent on time whether or not earlier ones were answered. One operator watches the
    array and restarts turbines that have stopped. `onlookers` only watch."""

    STATUS_PERIOD_S = 0.2
    RESTART_PERIOD_S = 1

    def __init__(self, array, setpoints_per_s, onlookers=0, cores=None):
        self._setpoints_per_s, self._onlookers, self._cores = setpoints_per_s, onlookers, cores
        self._gateways = range(len(array.access["gateways"]))
        super().__init__(array, seed=None)

    def work(self, _):
        os.sched_setaffinity(0, self._cores or os.sched_getaffinity(0))
        self.soon(self._set_limits)
        self.soon(self._watch_and_restart)
        for gateway in itertools.islice(itertools.cycle(self._gateways), self._onlookers):
            self.soon(self._look_on, gateway)

    def _send(self, path, turbines, change):
        fields = {"key": str(uuid.uuid4()), "wait_s": LONG_WAIT_S, "due": time.monotonic()}
        request = self.client.add_request(path, change | {"turbines": turbines}, change, **fields)
        self.soon(self._attempt_until_known, request)

    def _attempt_until_known(self, request):
        """Tries each gateway in turn, and the first once more, until one knows the outcome."""
        gateways = random.sample(self._gateways, len(self._gateways))
        for gateway in gateways + gateways[:1]:
            answer = self.client.attempt(request, gateway)
            unknown = any(result["outcome"] == "unknown" for result in results_of(answer))
            if not unknown and answer["status"] not in (NOT_SENT, NO_ANSWER, 503):
                return

    def _set_limits(self):
        limits_w = itertools.cycle(range(300_000, RATED_W))
        for limit_w, _ in zip(limits_w, self.arrivals(self._setpoints_per_s, random)):
            self._send("/setpoints", [self.client.pick()], {"power_limit_w": limit_w})

    def _watch_and_restart(self):
        restarted = 0
        while not self.ended.wait(self.STATUS_PERIOD_S):
            status = self.client.read("/status", random.choice(self._gateways)) or {"turbines": []}
            stopped = [row["turbine"] for row in status["turbines"] if row["state"] == "safe_stop"]
            if stopped and time.monotonic() > restarted + self.RESTART_PERIOD_S:
                restarted = time.monotonic()
                self.soon(self._restart, stopped)

    def _restart(self, turbines):
        """Sent once and without a key, under which it would have to name the stops it lifts."""
        body = {"turbines": turbines}
        request = self.client.add_request("/restart", body, {}, wait_s=LONG_WAIT_S)
        self.client.attempt(request, random.choice(self._gateways))

    def _look_on(self, gateway):
        """Fetches the status ten times a second over one connection, as a screen would."""
        access = self.client.array.access
        headers = {"Authorization": f"Bearer {access['token']}"}
        connection = connection_to(access["gateways"][gateway], LONG_WAIT_S)
        while not self.ended.wait(WATCH_PERIOD_S):
            try:
                connection.request("GET", "/api/v1/status", None, headers)
                connection.getresponse().read()
            except CONNECTION_ERRORS:
                connection.close()
