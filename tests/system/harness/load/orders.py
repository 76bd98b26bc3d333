"""Clients that change setpoints in every way that the API has, and race their own orders."""

import json
import random
import time

from harness.client import NO_ANSWER, POWER_LIMIT, RATED_W, WATCH_PERIOD_S, key_header
from harness.launcher import LONG_WAIT_S
from harness.load.process import ClientProcess


class Operators(ClientProcess):
    """Setpoints and curtailments under request ids, some of them repeated, late or expired."""

    LIFETIME_CYCLES = 40
    CURTAIL_PERIOD_S = 1.3

    def work(self, _):
        self._random = self.client.random
        self.client.start_watching()
        self.soon(self._operate, min(200, 10 * self.client.array.turbines))

    def _operate(self, setpoints_per_s):
        curtail_due = time.monotonic() + WATCH_PERIOD_S
        for due in self.arrivals(setpoints_per_s, self._random, WATCH_PERIOD_S):
            if due > curtail_due:
                curtail_due += self.CURTAIL_PERIOD_S
                percent = self._random.randrange(30, 101)
                change = {"power_limit_w": RATED_W * percent // 100}
                self._submit("/curtail", sorted(self.client.by_load), {"percent": percent}, change)
            else:
                change = self._draw_change()
                self._submit("/setpoints", [self.client.pick()], change, change)

    def _draw_change(self):
        """Values hardly ever repeat, so a value that is shown identifies the request that set
        it."""
        power = {"power_limit_w": self._random.randrange(100_000, RATED_W)}
        speed = {"speed_limit_urad_s": self._random.randrange(1_000_000, 1_204_000)}
        run = {"run": self._random.random() < 0.9}
        return self._random.choices([power, speed, power | speed, speed | run], [6, 2, 1, 1])[0]

    def _submit(self, path, turbines, fields, change):
        """Sends the request once, or twice under one id: at once, soon after, or after its
        expiry."""
        read_at, cycles, known_stops = self.client.last_cycles
        ahead = int((time.monotonic() - read_at) * 100)
        ahead += self._random.choices([self.LIFETIME_CYCLES, 3, -5, 500], [20, 2, 1, 1])[0]
        body = fields | {
            "turbines": turbines,
            "id": f"{self._random.getrandbits(64):016x}",
            "expires_cycle": [max(1, cycles[turbine] + ahead) for turbine in turbines],
        }
        retry_s = self._random.choices([None, 0, 0.1, 0.35, 0.7, 1.5], [10, 3, 1, 1, 1, 1])[0]
        request = self.client.add_request(path, body, change)
        if retry_s is None and self._random.random() < 0.5:
            body["first_attempt"] = True
        elif known_stops:
            body["known_stops"] = [known_stops[turbine] for turbine in turbines]
            request["knew"] = read_at
        gateway = self._random.randrange(2)
        self.soon(self.client.attempt, request, gateway)
        if retry_s is not None:
            self.soon(self.client.attempt, request, 1 - gateway, retry_s)


class Editors(ClientProcess):
    """The other ways to change setpoints: idempotency keys, `if_revision`, stops, parameters and
    Modbus writes."""

    EDITS_PER_S = 40
    PARAMETER = "integral_gain_per_s"

    def work(self, seed):
        self._random = random.Random(f"editors {seed}")
        kinds = {self._keyed: 6, self._one_key_twice: 2, self._conflicting_edits: 3, self._stop: 4}
        kinds |= {self._parameter: 1, self._modbus: 1, self._several: 1}
        self.repeat(
            1 / self.EDITS_PER_S, lambda: self._random.choices([*kinds], kinds.values())[0]()
        )

    def _power(self):
        return {"power_limit_w": self._random.randrange(100_000, RATED_W)}

    def _key(self):
        return f"{self._random.getrandbits(128):032x}"

    def _send(self, turbines, change, delays_s=(0,), gateway=None, key=None, **fields):
        """Once for each delay, through the gateways in turn."""
        path = "/parameters" if self.PARAMETER in change else "/setpoints"
        body = {"parameters": change} if self.PARAMETER in change else change
        body = body | fields | {"turbines": turbines}
        request = self.client.add_request(path, body, change, key=key, wait_s=LONG_WAIT_S)
        gateway = self._random.randrange(2) if gateway is None else gateway
        for place, delay_s in enumerate(delays_s):
            self.soon(self.client.attempt, request, (gateway + place) % 2, delay_s)

    def _delay(self):
        return self._random.choice([0, 0, 0.02, 0.2, 0.7, 1.5, 3])

    def _keyed(self):
        delays_s = [0, self._delay(), self._delay()]
        self._send([self.client.pick()], self._power(), delays_s, key=self._key())

    def _several(self):
        turbines = sorted(self.client.by_load[:5])
        self._send(turbines, self._power(), [0, self._delay()], key=self._key())

    def _one_key_twice(self):
        key, first = self._key(), self._random.randrange(2)
        self._send([self.client.pick()], self._power(), [0], first, key)
        self._send([self.client.pick()], self._power(), [self._delay()], 1 - first, key)

    def _conflicting_edits(self):
        """Two operators who saw the same revision edit the same value, at different gateways."""
        turbine = self.client.pick()
        seen = self.client.read(f"/turbines/{turbine}", self._random.randrange(2)) or {}
        terms = {f"if_{name}": seen[name] for name in ("revision", "generation") if name in seen}
        for gateway in (0, 1) if "revision" in seen else ():
            self._send([turbine], self._power(), gateway=gateway, **terms)

    def _stop(self):
        """A stop with every field that would delay or refuse another change."""
        turbine = self.client.pick()
        self._send([turbine], {"run": False}, key=self._key(), if_revision=0, start_cycle=2**40)
        self._send([turbine], {"run": True}, [0.1])

    def _parameter(self):
        self._send([self.client.pick()], {self.PARAMETER: self._random.randint(200, 300)})
        self.client.read("/parameters", self._random.randrange(2))

    def _modbus(self):
        """Modbus returns no revision, so even a successful write is recorded as unknown."""
        turbine, value = self.client.pick(), self._random.randrange(1000, RATED_W // 100)
        exception, times = self.client.write_register(turbine, POWER_LIMIT, value)
        status = NO_ANSWER if exception in (0, 11, None) else 409
        attempt = {"gateway": 0, "status": status, "text": json.dumps({"done": exception == 0})}
        attempt |= times
        change = {"power_limit_w": value * 100}
        self.client.add_request("modbus", {"turbines": [turbine]}, change, attempts=[attempt])


class RaceClients(ClientProcess):
    """Races stops against orders to run, and floods one turbine with requests. Requests are written
    to the socket without waiting for the answer, so the record shows which was sent first."""

    RACES_PER_S = 8
    FLOOD_PERIOD_S = 1.5
    FLOOD_REQUESTS = 130  # a gateway lets 96 wait
    FLOOD_LEAD_CYCLES = 30  # they all wait for a start cycle this far ahead

    def work(self, seed):
        self._random = random.Random(f"racers {seed}")
        self.repeat(1 / self.RACES_PER_S, self._race)
        self.repeat(self.FLOOD_PERIOD_S, self._flood)

    def _write(self, gateway, turbine, change, keyed=False, **fields):
        """Writes a request, and returns a function that reads its answer."""
        key = f"{self._random.getrandbits(128):032x}" if keyed else None
        body = change | fields | {"turbines": [turbine]}
        request = self.client.add_request("/setpoints", body, change, key=key, is_race=True)
        options = {"headers": key_header(key), "wait_s": LONG_WAIT_S}
        read = self.client.write(gateway, "/setpoints", body, **options)
        return lambda: request["attempts"].append(read())

    def _race(self):
        turbine, draw = self.client.pick(), self._random.choice
        run = self._write(draw([0, 1]), turbine, {"run": True}, keyed=draw([False, True]))
        time.sleep(draw([0, 0.003, 0.02]))
        self._write(draw([0, 1]), turbine, {"run": False})()
        run()
        self._write(draw([0, 1]), turbine, {"run": True})()

    def _flood(self):
        """A stop and a change to another turbine follow the flood, and must get through."""
        gateway, (turbine, other, *_) = self._random.randrange(2), self.client.by_load[::-1]
        if not (seen := self.client.read("/cycles", gateway)):
            return
        start = seen["cycles"][turbine] + self.FLOOD_LEAD_CYCLES
        reads = [
            self._write(gateway, turbine, self._power(), n % 10 == 9, start_cycle=start)
            for n in range(self.FLOOD_REQUESTS)
        ]
        reads.append(self._write(gateway, turbine, {"run": False}))
        reads.append(self._write(gateway, other, self._power()))
        for read in reads:
            read()

    def _power(self):
        return {"power_limit_w": self._random.randrange(100_000, RATED_W)}
