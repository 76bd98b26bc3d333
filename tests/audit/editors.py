"""Operators who use the rest of the interface: keys, conflicts, stops, parameters and Modbus."""

import json
import random
import time

from clients import NO_ANSWER, PATIENCE_S, RATED_W
from crew import Crew
from feeds import POWER_LIMIT, modbus_write

EDITS_PER_S = 40
PARAMETER = "integral_gain_per_s"


class Editors(Crew):
    def work(self, seed):
        self._random = random.Random(f"editors {seed}")
        kinds = {self._keyed: 6, self._one_key_twice: 2, self._rivals: 3, self._stop: 4}
        kinds |= {self._parameter: 1, self._modbus: 1, self._several: 1}
        self.repeat(1 / EDITS_PER_S, lambda: self._random.choices([*kinds], kinds.values())[0]())

    def _power(self):
        return {"power_limit_w": self._random.randrange(100_000, RATED_W)}

    def _key(self):
        return f"{self._random.getrandbits(128):032x}"

    def _send(self, turbines, change, delays_s=(0,), gateway=None, key=None, **fields):
        """Once for each delay, through the gateways in turn."""
        path = "/parameters" if PARAMETER in change else "/setpoints"
        body = {"parameters": change} if PARAMETER in change else change
        request = {"path": path, "change": change, "key": key, "wait_s": PATIENCE_S, "attempts": []}
        request["body"] = body | fields | {"turbines": turbines}
        self.clients.requests.append(request)
        gateway = self._random.randrange(2) if gateway is None else gateway
        for place, delay_s in enumerate(delays_s):
            self.soon(self.clients.attempt, request, (gateway + place) % 2, delay_s)

    def _delay(self):
        return self._random.choice([0, 0, 0.02, 0.2, 0.7, 1.5, 3])

    def _keyed(self):
        delays_s = [0, self._delay(), self._delay()]
        self._send([self.clients.pick()], self._power(), delays_s, key=self._key())

    def _several(self):
        turbines = sorted(self.clients.by_heat[:5])
        self._send(turbines, self._power(), [0, self._delay()], key=self._key())

    def _one_key_twice(self):
        key, first = self._key(), self._random.randrange(2)
        self._send([self.clients.pick()], self._power(), [0], first, key)
        self._send([self.clients.pick()], self._power(), [self._delay()], 1 - first, key)

    def _rivals(self):
        """Two who saw the same revision edit the same value, at different gateways."""
        turbine = self.clients.pick()
        seen = self.clients.read(f"/turbines/{turbine}", self._random.randrange(2)) or {}
        for gateway in (0, 1) if "revision" in seen else ():
            self._send([turbine], self._power(), gateway=gateway, if_revision=seen["revision"])

    def _stop(self):
        """With everything that would hold up another change."""
        turbine = self.clients.pick()
        self._send([turbine], {"run": False}, key=self._key(), if_revision=0, start_cycle=2**40)
        self._send([turbine], {"run": True}, [0.1])

    def _parameter(self):
        self._send([self.clients.pick()], {PARAMETER: self._random.randint(200, 300)})
        self.clients.read("/parameters", self._random.randrange(2))

    def _modbus(self):
        """Modbus tells no revision, so even a write that was done stands as an unknown one."""
        turbine, value = self.clients.pick(), self._random.randrange(1000, RATED_W // 100)
        sent = time.monotonic()
        exception = modbus_write(
            self.clients.farm.access["modbus_port"], turbine, POWER_LIMIT, value
        )
        status = NO_ANSWER if exception in (0, 11, None) else 409
        attempt = {"gateway": 0, "status": status, "text": json.dumps({"done": exception == 0})}
        request = {"path": "modbus", "body": {"turbines": [turbine]}}
        request |= {"change": {"power_limit_w": value * 100}}
        request["attempts"] = [attempt | {"sent": sent, "got": time.monotonic()}]
        self.clients.requests.append(request)
