"""Operators and watchers. They judge nothing: they write down what they sent and what came back."""

import functools
import http.client
import json
import random
import socket
import ssl
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

RATED_W = 500_000
LIFETIME_CYCLES = 40
WATCH_PERIOD_S = 0.1
CURTAIL_PERIOD_S = 1.3
WAIT_S = 3
PATIENCE_S = 15  # longer than any pause, so that no order is carried out after its client has left
NOT_SENT, NO_ANSWER = -1, 0


def leave_no_port_waiting(link):
    """In TIME_WAIT, hundreds of connections a second would use up the ports within a minute."""
    link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


@functools.cache
def trust():
    """In the authority that SSL_CERT_FILE names. Reading it takes longer than a call."""
    return ssl.create_default_context()


def connection_to(url, wait_s, source=None):
    scheme, address = url.split("://")
    options = {"timeout": wait_s, "source_address": source and (source, 0)}
    if scheme == "https":
        return http.client.HTTPSConnection(address, context=trust(), **options)
    return http.client.HTTPConnection(address, **options)


def call(url, token, path, body=None, method=None, headers=(), source=None, wait_s=WAIT_S):
    """Returns (HTTP status, text). The body may be bytes, or anything that JSON can hold."""
    connection = connection_to(url, wait_s, source)
    headers = dict(headers) | ({} if token is None else {"Authorization": f"Bearer {token}"})
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body).encode()
    try:
        connection.connect()
        leave_no_port_waiting(connection.sock)
        connection.request(method or ("GET" if body is None else "POST"), path, body, headers)
        response = connection.getresponse()
        return response.status, response.read().decode(errors="replace")
    except ConnectionRefusedError:
        return NOT_SENT, ""
    except (OSError, http.client.HTTPException):
        return NO_ANSWER, ""
    finally:
        connection.close()


class Clients:
    def __init__(self, farm, seed):
        self.farm = farm
        self.requests = []
        self.readings = []
        self._random = random.Random(seed)
        self.by_heat = self._random.sample(range(farm.turbines), farm.turbines)
        self._weights = [(rank + 1) ** -1.1 for rank in range(farm.turbines)]
        self._cycles = (0.0, [0] * farm.turbines, None)
        self._pool = ThreadPoolExecutor(256)
        self._jobs = []
        self._writing, self._watching = True, True
        self._writers, self._watchers = [], []

    def start_watching(self):
        self._watchers = [threading.Thread(target=self._watch, args=[n]) for n in (0, 1)]
        for thread in self._watchers:
            thread.start()

    def start_writing(self, setpoints_per_s):
        self._writers = [threading.Thread(target=self._operate, args=[setpoints_per_s])]
        self._writers[0].start()

    def stop_writing(self):
        self._writing = False
        for thread in self._writers:
            thread.join()
        for job in self._jobs:
            job.result()

    def stop(self):
        self._watching = False
        self.stop_writing()
        for thread in self._watchers:
            thread.join()

    def ask(self, gateway, path, body=None, method=None, token=None, **options):
        access = self.farm.access
        sent = time.monotonic()
        url, token = access["gateways"][gateway], token or access["token"]
        status, text = call(url, token, "/api/v1" + path, body, method, **options)
        times = {"sent": sent, "got": time.monotonic()}
        return {"gateway": gateway, "path": path, "status": status, "text": text} | times

    def read(self, path, gateway=0):
        """The answer, or None. It goes on record like any watcher's."""
        reading = self.ask(gateway, path)
        if reading["status"] != 200:
            return None
        self.readings.append(reading)
        return json.loads(reading["text"])

    def _watch(self, gateway):
        while self._watching:
            if answer := self.read("/cycles", gateway):
                self._cycles = (time.monotonic(), answer["cycles"], answer["known_stops"])
            self.readings.append(self.ask(gateway, "/status"))
            self.read(f"/turbines/{self.pick()}", gateway)
            time.sleep(WATCH_PERIOD_S)

    def pick(self):
        return self._random.choices(self.by_heat, self._weights)[0]

    def _operate(self, setpoints_per_s):
        due = curtail_due = time.monotonic() + WATCH_PERIOD_S
        while self._writing:
            due += self._random.expovariate(setpoints_per_s)
            time.sleep(max(0, due - time.monotonic()))
            if due > curtail_due:
                curtail_due += CURTAIL_PERIOD_S
                percent = self._random.randrange(30, 101)
                change = {"power_limit_w": RATED_W * percent // 100}
                self._submit("/curtail", sorted(self.by_heat), {"percent": percent}, change)
            else:
                change = self._draw_change()
                self._submit("/setpoints", [self.pick()], change, change)

    def _draw_change(self):
        """Values hardly ever repeat, so one that is seen names the request that set it."""
        power = {"power_limit_w": self._random.randrange(100_000, RATED_W)}
        speed = {"speed_limit_urad_s": self._random.randrange(1_000_000, 1_204_000)}
        run = {"run": self._random.random() < 0.9}
        return self._random.choices([power, speed, power | speed, speed | run], [6, 2, 1, 1])[0]

    def _submit(self, path, turbines, fields, change):
        """Sends it once, or twice under one id: at once, soon after, or after it has expired."""
        read_at, cycles, known_stops = self._cycles
        ahead = int((time.monotonic() - read_at) * 100)
        ahead += self._random.choices([LIFETIME_CYCLES, 3, -5, 500], [20, 2, 1, 1])[0]
        body = fields | {
            "turbines": turbines,
            "id": f"{self._random.getrandbits(64):016x}",
            "expires_cycle": [max(1, cycles[turbine] + ahead) for turbine in turbines],
        }
        retry_s = self._random.choices([None, 0, 0.1, 0.35, 0.7, 1.5], [10, 3, 1, 1, 1, 1])[0]
        request = {"path": path, "body": body, "change": change, "attempts": []}
        if retry_s is None and self._random.random() < 0.5:
            body["first_attempt"] = True
        elif known_stops:
            body["known_stops"] = [known_stops[turbine] for turbine in turbines]
            request["knew"] = read_at
        self.requests.append(request)
        gateway = self._random.randrange(2)
        self._jobs.append(self._pool.submit(self.attempt, request, gateway, 0))
        if retry_s is not None:
            self._jobs.append(self._pool.submit(self.attempt, request, 1 - gateway, retry_s))

    def attempt(self, request, gateway, delay_s):
        time.sleep(delay_s)
        headers = {"Idempotency-Key": request["key"]} if request.get("key") else {}
        wait_s = request.get("wait_s", WAIT_S)
        answer = self.ask(gateway, request["path"], request["body"], headers=headers, wait_s=wait_s)
        request["attempts"].append(answer)

    def restart(self, turbines):
        request = {"path": "/restart", "body": {"turbines": turbines}, "change": {}, "attempts": []}
        self.requests.append(request)
        self.attempt(request, 0, 0)
