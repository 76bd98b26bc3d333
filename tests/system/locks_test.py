#!/usr/bin/env python3
"""Holders lock and unlock turbines while clients try every way to start them, and nodes, disks and
the power fail. One turbine is locked throughout. Exits 1 on a finding."""

import json
import random
import time
from functools import partial

from harness import load
from harness.audit import flag_parser, run_audit
from harness.client import MODBUS_OUTCOMES, NO_ANSWER, SET_RUN, Client, results_of
from harness.faults import RECOVERY_LIMIT_S, FaultInjector, play
from harness.launcher import GATEWAYS, LONG_WAIT_S, PLANT, LocalArray, wait_until
from judge import forgeries, locks, verdict

TURBINES, HOSTS = 4, 4
LOCKED_TURBINE = 0
MODBUS_WRITES = "--modbus-writes-as", "scada"


def order_lock(client, path, turbine, holder, gateway):
    """Returns the outcome."""
    body = {"turbines": [turbine], "holder": holder, "reason": "audit"}
    if path == "/unlock":
        known = (client.read("/cycles", gateway) or {}).get("known_stops")
        if not known:
            return "refused"
        body["known_stops"] = [known[turbine]]
    request = client.add_request(path, body, {}, wait_s=LONG_WAIT_S)
    return next((it["outcome"] for it in results_of(client.attempt(request, gateway))), "unknown")


class Holders(load.ClientProcess):
    """Two for each turbine. Each locks it for a moment, and unlocks until that is certain."""

    def work(self, seed):
        for turbine in range(TURBINES):
            for holder in ("ann", "bob"):
                self.soon(self._hold, turbine, holder, random.Random(f"{seed} {turbine} {holder}"))

    def _hold(self, turbine, holder, draw):
        def order(path):
            return order_lock(self.client, path, turbine, holder, draw.randrange(2))

        def is_unlocked():
            order("/unlock")
            row = self.client.read(f"/turbines/{turbine}", draw.randrange(2)) or {}
            held = [lock["holder"] for lock in row.get("locks", [])]
            return self.ended.is_set() or ("pitch_mdeg" in row and holder not in held)

        while not self.ended.wait(draw.uniform(0.5, 3)):
            order("/lock")
            self.ended.wait(draw.uniform(0, 1.5))
            wait_until(is_unlocked, LONG_WAIT_S, 0.2)


class Starters(load.ClientProcess):
    """Orders turbines to run, one or all, over HTTP and Modbus, and restarts them in bulk."""

    def work(self, _):
        self.client.start_watching()
        everyone = list(range(TURBINES))
        self.repeat(0.02, lambda: self._send("/setpoints", [self.client.pick()], {"run": True}))
        self.repeat(0.1, lambda: self._send("/setpoints", everyone, {"run": True}))
        self.repeat(0.1, lambda: self._send("/restart", everyone, {}))
        self.repeat(0.1, self._modbus)

    def _send(self, path, turbines, change):
        request = self.client.add_request(path, change | {"turbines": turbines}, change)
        self.client.attempt(request, self.client.random.randrange(2))

    def _modbus(self):
        turbine = self.client.pick()
        exception, times = self.client.write_register(turbine, SET_RUN, 1)
        result = {"turbine": turbine, "outcome": MODBUS_OUTCOMES.get(exception, "unknown")}
        attempt = {"status": NO_ANSWER, "text": json.dumps({"results": [result]})} | times
        self.client.add_request("modbus", {}, {"run": True}, attempts=[attempt])


class LockFaults(FaultInjector):
    def __init__(self, array, client, seed):
        super().__init__(array, client, seed)
        self._busiest = LOCKED_TURBINE
        self._unit = [("turbine", LOCKED_TURBINE, replica) for replica in range(3)]
        for node in self._unit:
            self._back_up_disk(node)

    def episodes(self):
        everyone = self.array.replicas_on(*range(HOSTS))
        return [
            self._lock,
            lambda: self._kill("kill a host and a gateway", [*self._hosts(1), GATEWAYS[0]]),
            lambda: self._pause("pause every host briefly", everyone, 0.1),
            lambda: self._pause("pause every host", everyone, 0.7),
            lambda: self._kill("kill the plant", [PLANT]),
            self._cut_power,
            self._force_a_cold_start_from_old_disks,
            lambda: time.sleep(1),
            self._unlock,
        ]

    def _healed(self, fault):
        """A locked turbine cannot be restarted, so only the replicas need to recover."""
        time.sleep(0.2)
        rows = (self.client.read("/status") or {}).get("turbines", [{}])
        is_back = all(row.get("whole_replicas") == 3 and "pitch_mdeg" in row for row in rows)
        return is_back and all(map(self._gateway_is_ready, (0, 1)))

    def _lock(self):
        outcome = order_lock(self.client, "/lock", LOCKED_TURBINE, "eve", 0)
        self._expect(outcome == "saved", f"a lock is {outcome}")

    def _unlock(self):
        def is_unlocked():
            return order_lock(self.client, "/unlock", LOCKED_TURBINE, "eve", 1) == "saved"

        self._expect(wait_until(is_unlocked, RECOVERY_LIMIT_S), "a lock cannot be removed")

    def _cut_power(self):
        with self._episode("power cut", self._unit, kills=True):
            self.array.cut_power()
            self.array.start(*MODBUS_WRITES)

    def _force_a_cold_start_from_old_disks(self):
        path = f"/turbines/{LOCKED_TURBINE}"

        def is_forced():
            """Restarting replicas briefly show another hold, and an order given then lapses."""
            hold = (self.client.read(path) or {}).get("hold", {})
            if hold.get("reason") == "setpoints_lost":
                body = {name: hold[name] for name in ("formation", "revision")}
                return 200 <= self.client.ask(0, path + "/reform", body)["status"] < 300
            return False

        with self._episode("force a cold start from old disks", self._unit, kills=True):
            self._freeze(self.array.pids(self._unit))
            self._roll_back(self._unit)
            self._sigkill([*self._unit, PLANT])
            self._expect(wait_until(is_forced, RECOVERY_LIMIT_S, 0.1), "no cold start was forced")


def record_run(flags, folder):
    array = LocalArray(flags.tidal, folder, TURBINES, HOSTS)
    client = Client(array, flags.seed)
    try:
        array.start(*MODBUS_WRITES)
        client.wait_for_service()
        injector = LockFaults(array, client, flags.seed)
        processes = [kind(array, flags.seed) for kind in (Holders, Starters)]
        play(injector.episodes())
        return load.finish(processes, client) | injector.record()
    finally:
        array.stop()


def judge(tidal, folder, record):
    checks = forgeries.checks_of(locks.FORGERIES)
    checks.append(partial(forgeries.unnoticed_in_record, table=locks.FORGERIES))
    findings = [("while running", text) for text in record["findings"]]
    findings += verdict.breaches(record, checks)
    for boot in sorted(folder.glob("boot-*")):
        findings += verdict.checker_objects(tidal, boot)
    for name, count in locks.figures(record).items():
        print(f"{count:>10} {name}")
    verdict.print_findings(findings)
    return not findings


if __name__ == "__main__":
    run_audit(flag_parser(__doc__).parse_args(), record_run, judge)
