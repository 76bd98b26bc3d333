"""The clients of the promise check: operators and programs of every kind, on the same turbines.

Every power limit is new, so a value that is seen anywhere names the one request that it came from.
The record is a list of `calls`, in which the attempts of one request share its `request` number.
"""

import itertools
import json
import multiprocessing
import threading
import time
from collections.abc import Callable
from typing import Any

from harness.async_site import outcome, results
from harness.client import (
    MODBUS_OUTCOMES,
    NO_ANSWER,
    PATIENCE_S,
    POWER_LIMIT,
    SET_RUN,
    IdleConnections,
    is_plain_order,
    key_header,
)
from harness.launcher import wait_until
from harness.load.process import ClientProcess

Json = dict[str, Any]
HOLDERS = ["ann", "bob", "cyd"]
MOST_ACTIONS = 600  # at a time


class MixedClients(ClientProcess):
    """It waits for `may_start`. An engineer sets `is_limit_lost` to have the export limit ordered
    again."""

    THREADS = 10 * MOST_ACTIONS  # a race has two orders, of up to five attempts

    def prepare(self) -> None:
        self.site, self.draw = self.client.array, self.client.random
        self.by_load, self.gateways = self.client.by_load, range(len(self.site.gateways))
        self.hot = self.by_load[: 2 * max(self.site.turbines // 8, 2)]
        self.raced, self.locked = self.hot[::2], self.hot[1::2] + self.hot[:1]
        values = [value for value in range(150_001, 500_000) if value % 100]
        self.values = iter(self.draw.sample(values, len(values)))
        self.modbus_values = iter(self.draw.sample(range(1500, 5000), 3500))  # in 100 W
        self.numbers, self.room = itertools.count(), threading.Semaphore(MOST_ACTIONS)
        self.idle = [IdleConnections() for _ in self.gateways]
        self.rows, self.cycles, self.tokens, self.record["calls"] = [], None, [], []
        self.may_start, self.is_limit_lost = multiprocessing.Event(), multiprocessing.Event()

    def work(self, _: object) -> None:
        self.may_start.wait()
        every = {self._limit: 1 / self.options["rate"], self._bulk: 2, self._race: 0.25}
        every |= {self._tend: 0.7, self._start_locked: 0.08, self._modbus: 0.3, self._note: 2}
        every |= {self._token: 2, self._account: 8, self._use_token: 0.05, self._acknowledge: 2}
        for action, period_s in every.items():
            self.soon(self._at_random, action, period_s)
        for turbine, holder in itertools.product(self.locked, HOLDERS):
            self.soon(self._hold_locks, turbine, holder)
        for gateway in self.gateways:
            self.soon(self._watch, gateway)
        self.soon(self._export)

    def _goes_on(self, after_s: float) -> bool:
        return not self.ended.wait(after_s)

    def _at_random(self, action: Callable[[], None], period_s: float) -> None:
        for _ in self.arrivals(1 / period_s, self.draw):
            if self.room.acquire(blocking=False):
                self.soon(action).add_done_callback(lambda _: self.room.release())

    def _gateway(self) -> int:
        return self.draw.choice(self.gateways)

    def _other(self, gateway: int) -> int:
        return self.draw.choice([other for other in self.gateways if other != gateway])

    # ---- Calls ----

    def _write(
        self,
        gateway: int,
        path: str,
        body: Json | None = None,
        method: str | None = None,
        token: str | None = None,
        key: str | None = None,
        **notes: object,
    ) -> Callable[[], Json]:
        """See `write_call`. The notes go on record with the call."""
        method = method or ("GET" if body is None else "POST")
        idle = None if is_plain_order(path, body) else self.idle[gateway]
        options = {"headers": key_header(key), "wait_s": PATIENCE_S, "idle": idle}
        read = self.client.write(gateway, path, body, method, token, **options)
        return lambda: self._keep(read() | {"method": method, "body": body, "key": key} | notes)

    def _keep(self, call: Json) -> Json:
        """In the form of `AsyncSite.call`, whose calls are judged with these."""
        call["answer"] = json.loads(call.pop("text") or "{}")
        call |= {"wrote": call.pop("written", None), "status": max(call["status"], NO_ANSWER)}
        self.record["calls"].append(call)
        return call

    def _call(self, *request: Any, **options: Any) -> Json:
        return self._write(*request, **options)()

    def _get(self, gateway: int, path: str) -> Json:
        call = self._call(gateway, path)
        return call["answer"] if call["status"] == 200 else {}

    def _watch(self, gateway: int) -> None:
        for turn in itertools.count():
            if not self._goes_on(0.15):
                return
            self.rows = self._get(gateway, "/status").get("turbines") or self.rows
            if (cycles := self._get(gateway, "/cycles")) and all(cycles["cycles"]):
                self.cycles = time.monotonic(), cycles
            for path, period in ("/export-limit", 4), ("/logbook?limit=1000", 20), ("/report", 40):
                if turn % period == 0:
                    self._get(gateway, path)

    def _cycle(self, turbine: int) -> int:
        read_at, answer = self.cycles
        return answer["cycles"][turbine] + int((time.monotonic() - read_at) * 100)

    # ---- Orders ----

    def _order(self, path: str, body: Json, style: str | None = None) -> Callable[[], list[Json]]:
        """Writes it plainly, under a key, or with an id. The function that this returns repeats the
        last two kinds at either gateway, and returns all the calls."""
        styles = ["plain", "plain", "key", "id"] if self.cycles else ["plain"]
        style = style or self.draw.choice(styles)
        number, gateway, turbines = next(self.numbers), self._gateway(), body["turbines"]
        notes = {"key": f"key-{number}" if style == "key" else None, "request": number}
        if style == "id":
            expiries = [self._cycle(turbine) + 40 for turbine in turbines]
            body = body | {"id": f"{self.draw.getrandbits(64) | 1:016x}", "expires_cycle": expiries}
        if self._names_known_stops(path, style):
            body = body | {"known_stops": [self.cycles[1]["known_stops"][one] for one in turbines]}
        is_marked = style == "id" and self.draw.random() < 0.5
        first = body | {"first_attempt": True} if is_marked else body
        read = self._write(gateway, path, first, **notes)
        if style == "plain":
            return lambda: [read()]
        return lambda: self._repeat(read, gateway, lambda at: self._write(at, path, body, **notes),
                                    is_keyed=style == "key")

    def _names_known_stops(self, path: str, style: str) -> bool:
        """Without them, an order to run may lift no stop."""
        if style == "key" and (path == "/restart" or self.draw.random() < 0.8):
            return True
        return style == "id" or path == "/unlock" and bool(self.cycles)

    def _repeat(self, read: Callable, gateway: int, write: Callable, is_keyed: bool) -> list[Json]:
        attempts = [self.soon(read)]
        for wait_s in self.draw.choice([0, 0.03, 0.15, 0.6]), 0.4, 1.5:
            time.sleep(wait_s)
            is_settled = any(one.done() and outcome(one.result()) != "unknown" for one in attempts)
            if is_settled and self.draw.random() < 0.8:
                break
            gateway = self._other(gateway) if self.draw.random() < 0.8 else gateway
            attempts.append(self.soon(write(gateway)))
        if is_keyed and self.draw.random() < 0.1 and self._goes_on(self.draw.uniform(2, 15)):
            attempts.append(self.soon(write(self._gateway())))
        return [attempt.result() for attempt in attempts]

    def _new_limit(self, *turbines: int) -> Json:
        return {"turbines": list(turbines), "power_limit_w": next(self.values)}

    def _seen(self, turbine: int) -> Json:
        row = self.rows[turbine] if self.rows else {}
        names = ["revision", "generation"] if self.draw.random() < 0.7 else ["revision"]
        return {"if_" + name: row[name] for name in names if name in row}

    def _limit(self) -> None:
        turbine = self.client.pick()
        body, chance = self._new_limit(turbine), self.draw.random()
        if chance < 0.2:
            body |= self._seen(turbine)
        elif chance < 0.35 and self.cycles:
            body["start_cycle"] = self._cycle(turbine) + self.draw.randint(1, 30)
        self._order("/setpoints", body)()

    def _bulk(self) -> None:
        count = self.draw.choice([3, len(self.by_load) // 2, len(self.by_load)])
        self._order("/setpoints", self._new_limit(*self.draw.sample(self.by_load, count)))()

    def _race(self) -> None:
        """An order to run or restart, with a stop close behind."""
        turbine = self.draw.choice(self.raced)
        if self.draw.random() < 0.2:
            self.soon(self._order("/restart", {"turbines": [turbine]}))
        else:
            seen = self._seen(turbine) if self.draw.random() < 0.2 else {}
            self.soon(self._order("/setpoints", self._new_limit(turbine) | seen | {"run": True}))
        time.sleep(self.draw.choice([0.001, 0.005, 0.03, 0.1]))
        if self.draw.random() < 0.7:
            self._order("/setpoints", self._new_limit(turbine) | {"run": False})()

    def _tend(self) -> None:
        """Keeps the farm running."""
        if stopped := [row["turbine"] for row in self.rows if "stop" in row]:
            self.soon(self._order("/restart", {"turbines": stopped}))
        off = {row["turbine"] for row in self.rows if row.get("run") is False} - set(self.hot)
        if off:
            self._order("/setpoints", {"turbines": sorted(off), "run": True})()

    def _modbus(self) -> None:
        """Goes on record as the HTTP call that it stands for."""
        turbine, gateway = self.draw.choice(self.hot), self._gateway()
        if self.draw.random() < 0.5 and (value := next(self.modbus_values, None)):
            register, change = (POWER_LIMIT, value), {"power_limit_w": 100 * value}
        else:
            register, change = (SET_RUN, 1), {"run": True}
        options = {"host": self.site.addresses["gateway", gateway], "wait_s": PATIENCE_S}
        exception, call = self.client.write_register(turbine, *register, **options)
        result = {"turbine": turbine, "outcome": MODBUS_OUTCOMES.get(exception, "unknown")}
        call |= {"gateway": gateway, "method": "MODBUS", "path": "/setpoints", "key": None}
        call |= {"body": {"turbines": [turbine]} | change, "request": next(self.numbers)}
        self._keep(call | {"status": NO_ANSWER, "text": json.dumps({"results": [result]})})

    # ---- Locks ----

    def _hold_locks(self, turbine: int, holder: str) -> None:
        body = {"turbines": [turbine], "holder": holder, "reason": "audit"}
        wait_until(lambda: self.cycles, 20, 0.05)  # an unlock needs `known_stops`
        while self._goes_on(self.draw.expovariate(1 / 14)):
            self._order("/lock", body, "plain")()
            self._goes_on(self.draw.choice([0, 0.1, 1, 4, 15]))
            while self._goes_on(0.01):
                told = results(*self._order("/unlock", body, "plain")())
                if any(one["outcome"] == "saved" or one["reason"] == "not_locked" for one in told):
                    break
                self._goes_on(0.3)

    def _start_locked(self) -> None:
        turbines = self.locked if self.draw.random() < 0.2 else [self.draw.choice(self.locked)]
        self._order("/setpoints", self._new_limit(*turbines) | {"run": True})()

    # ---- What the gateways keep ----

    def _export(self) -> None:
        pauses_s, size = self.draw.choice([[60, 90], [50, 50, 2], [0.5, 3, 8]]), self.site.turbines
        while not self.ended.is_set():
            is_limit = self.draw.random() < 0.9
            limit_w = self.draw.randrange(80_000, 260_000) * size if is_limit else None
            body = {"limit_w": limit_w, "ramp_w_s": 200_000 * size}
            is_taken = self._call(self._gateway(), "/export-limit", body)["status"] in (200, 504)
            due = time.monotonic() + (self.draw.choice(pauses_s) if is_taken else 1)
            self.is_limit_lost.clear()
            while (left_s := due - time.monotonic()) > 0 and not self.is_limit_lost.is_set():
                if not self._goes_on(min(left_s, 0.2)):
                    return

    def _note(self) -> None:
        gateway, number = self._gateway(), next(self.numbers)
        body = {"text": f"note {number}", "key": f"note-{number}"}
        if outcome(self._call(gateway, "/logbook", body)) != "saved" or self.draw.random() < 0.3:
            self._call(self._other(gateway), "/logbook", body)

    def _token(self) -> None:
        name = f"t{next(self.numbers)}"
        made = self._call(self._gateway(), "/tokens", {"name": name, "role": "viewer"})
        if made["status"] == 201:
            self.tokens.append(made["answer"])
            if self._goes_on(self.draw.expovariate(1 / 8)) and self.draw.random() < 0.7:
                self._call(self._gateway(), f"/tokens/{made['answer']['id']}", method="DELETE")

    def _account(self) -> None:
        """Its token must end with it."""
        login = {"name": f"u{next(self.numbers)}", "password": "slack water at noon"}
        if outcome(self._call(self._gateway(), "/accounts", login | {"role": "viewer"})) != "saved":
            return
        if session := self._call(self._gateway(), "/session", login)["answer"].get("token"):
            made = self._call(self._gateway(), "/tokens", {"name": login["name"]}, token=session)
            self.tokens += [made["answer"]] * (made["status"] == 201)
            if self._goes_on(self.draw.expovariate(1 / 8)):
                self._call(self._gateway(), f"/accounts/{login['name']}", method="DELETE")

    def _use_token(self) -> None:
        if self.tokens:
            token = self.draw.choice(self.tokens)
            self._call(self._gateway(), "/session", token=token["token"], token_id=token["id"])
            if self.draw.random() < 0.05:
                notes = {"token": token["token"], "request": next(self.numbers), "viewer": True}
                self._call(self._gateway(), "/setpoints", self._new_limit(self.by_load[0]), **notes)

    def _acknowledge(self) -> None:
        alarms = self._get(self._gateway(), "/alarms").get("alarms", [])
        if new := [alarm["id"] for alarm in alarms if "acknowledged" not in alarm]:
            self._call(self._gateway(), f"/alarms/{self.draw.choice(new)}/acknowledge", {})

    def conclude(self) -> None:
        """With all faults over: everything that should have been kept, from each gateway."""
        for turbine in range(self.site.turbines):
            notes = {"request": next(self.numbers), "last": True}
            self._call(turbine % 2, "/setpoints", self._new_limit(turbine), **notes)
        time.sleep(7)
        lists = "/logbook?limit=1000", "/alarms?show=all&limit=1000"
        for gateway in self.gateways:
            for token in self.tokens:
                self._call(gateway, "/session", token=token["token"], token_id=token["id"])
            for path in "/status", "/export-limit", *lists, "/report":
                self._call(gateway, path, last=True)
        for gateway in self.gateways:
            page, deadline = {"next": ""}, time.monotonic() + 20
            while "next" in page:
                before = page["next"] and "&before=" + page["next"]
                call = self._call(gateway, f"/audit?limit=1000{before}")
                if call["status"] == 503 and time.monotonic() < deadline:
                    time.sleep(0.5)  # it has stalled, and must ask the other gateway again
                else:
                    call["last"], page = True, call["answer"]
