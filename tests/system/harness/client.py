"""Calls to the gateways over HTTP and Modbus. A client judges nothing: it records what it sent and
what came back, with times from the monotonic clock, and the judge reads that record afterwards."""

import contextlib
import functools
import http.client
import itertools
import json
import queue
import random
import select
import socket
import ssl
import struct
import threading
import time

from harness.launcher import LONG_WAIT_S, eventually

RATED_W = 500_000
PASSWORD = "correct horse battery"
WATCH_PERIOD_S = 0.1
WAIT_S = 3
PATIENCE_S = 20  # outlasts any random pause, so no call is carried out once its client has left
NOT_SENT, NO_ANSWER = -1, 0  # in place of an HTTP status
CONNECTION_ERRORS = OSError, http.client.HTTPException
BLOCK, FIRST_BLOCK = 25, 100  # a turbine's Modbus registers: how many, and where turbine 0's begin
POWER_LIMIT, SET_RUN = 15, 17  # within a block
MODBUS_OUTCOMES = {0: "saved", 4: "refused"}  # by exception code


def reset_on_close(link):
    """Avoids TIME_WAIT, in which hundreds of connections a second would use up the ports."""
    link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


@functools.cache
def tls_context():
    """Trusts the authority that SSL_CERT_FILE names. Loading that takes longer than a call."""
    return ssl.create_default_context()


def connection_to(url, wait_s, source=None):
    scheme, address = url.split("://")
    options = {"timeout": wait_s, "source_address": source and (source, 0)}
    if scheme == "https":
        return http.client.HTTPSConnection(address, context=tls_context(), **options)
    return http.client.HTTPConnection(address, **options)


class IdleConnections:
    """Those to one gateway that a client may use again, as a browser would."""

    MOST, LONGEST_IDLE_S = 16, 3

    def __init__(self) -> None:
        self._since = queue.Queue(self.MOST)

    def keep(self, connection: http.client.HTTPConnection) -> None:
        try:
            self._since.put_nowait((connection, time.monotonic()))
        except queue.Full:
            connection.close()

    def take(self) -> http.client.HTTPConnection | None:
        with contextlib.suppress(queue.Empty):
            while True:
                connection, since = self._since.get_nowait()
                (hung_up := select.poll()).register(connection.sock, select.POLLIN)
                if time.monotonic() - since < self.LONGEST_IDLE_S and not hung_up.poll(0):
                    return connection
                connection.close()
        return None


def write_call(
    url, token, path, body=None, method=None, headers=(), source=None, wait_s=WAIT_S, idle=None
):
    """Writes a request, and returns a function that awaits the answer and returns its record.
    The request reached the gateway's socket between `sent` and `written`. The body may be bytes,
    or anything that JSON can hold. Without `idle`, the call has a connection of its own."""
    record = {"sent": time.monotonic(), "status": NOT_SENT, "text": ""}
    connection = idle and idle.take() or connection_to(url, wait_s, source)
    headers = dict(headers) | ({} if token is None else {"Authorization": f"Bearer {token}"})
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body).encode()
    with contextlib.suppress(*CONNECTION_ERRORS):
        if not connection.sock:
            connection.connect()
            reset_on_close(connection.sock)
        record["status"] = NO_ANSWER
        connection.request(method or ("GET" if body is None else "POST"), path, body, headers)
        record["written"] = time.monotonic()
    return functools.partial(read_answer, connection, record, idle)


def read_answer(connection, record, idle):
    if "written" in record:
        with contextlib.suppress(*CONNECTION_ERRORS):
            response = connection.getresponse()
            record.update(text=response.read().decode(errors="replace"), status=response.status)
            record["retry_after"] = response.getheader("Retry-After")
            record["replayed"] = "Idempotent-Replayed" in response.headers
    record["got"] = time.monotonic()
    if idle and record["status"] > 0 and connection.sock:
        idle.keep(connection)
    else:
        connection.close()
    return record


def call(*request, **options):
    """Returns (HTTP status, text). See `write_call`."""
    record = write_call(*request, **options)()
    return record["status"], record["text"]


def is_plain_order(path: str, body: object) -> bool:
    """On a connection that is not new, it would be refused after another client's change."""
    orders = "/setpoints", "/curtail", "/parameters", "/restart", "/export-limit"
    dates = {"id", "if_revision", "if_order"}
    return path.endswith(orders) and isinstance(body, dict) and not dates & set(body)


def key_header(key: str | None) -> dict[str, str]:
    return {"Idempotency-Key": key} if key else {}


def endpoint(url):
    host, port = url.partition("://")[2].split(":")
    return host, int(port)


def body_of(answer):
    return json.loads(answer["text"]) if 200 <= answer["status"] < 300 else {}


def results_of(attempt):
    return json.loads(attempt["text"] or "{}").get("results", [])


def modbus(port, request, host="127.0.0.1", wait_s=10, written=lambda: None):
    """The answer without its header, or b"". A refusal has 0x80 added to its function code."""
    with contextlib.suppress(OSError), socket.create_connection((host, port), wait_s) as link:
        reset_on_close(link)
        link.sendall(struct.pack(">HHHB", 1, 0, len(request) + 1, 1) + request)
        written()
        return link.recv(300)[7:]
    return b""


def modbus_write(port, turbine, offset, value, **options):
    """Returns 0 if the write was done, its exception code if not, and None without an answer."""
    request = struct.pack(">BHH", 6, FIRST_BLOCK + BLOCK * turbine + offset, value)
    answer = modbus(port, request, **options)
    return (answer[1] if answer[0] & 0x80 else 0) if answer else None


def open_stream(url, token):
    connection = connection_to(url, wait_s=10)
    connection.request("GET", "/api/v1/stream", headers={"Authorization": f"Bearer {token}"})
    return connection.getresponse()


class Client:
    """`requests` are changes, each with all its attempts. `readings` are answers to reads."""

    def __init__(self, array, seed):
        self.array = array
        self.requests, self.readings = [], []
        self.random = random.Random(seed)
        self.by_load = self.random.sample(range(array.turbines), array.turbines)  # busiest first
        self._weights = [(rank + 1) ** -1.1 for rank in range(array.turbines)]
        self.last_cycles = (0.0, [0] * array.turbines, None)  # when read, cycles, known_stops
        self._watching, self._watchers = True, []

    def pick(self):
        """A turbine, drawn from a Zipf distribution."""
        return self.random.choices(self.by_load, self._weights)[0]

    def write(self, gateway, path, body=None, method=None, token=None, **options):
        """See `write_call`."""
        access = self.array.access
        url, token = access["gateways"][gateway], token or access["token"]
        read = write_call(url, token, "/api/v1" + path, body, method, **options)
        return lambda: {"gateway": gateway, "path": path} | read()

    def ask(self, *request, **options):
        return self.write(*request, **options)()

    def write_register(self, turbine, offset, value, **options):
        """Returns what `modbus_write` does, and the call's times."""
        times = {"sent": time.monotonic()}
        options["written"] = lambda: times.update(written=time.monotonic())
        port = self.array.access["modbus_port"]
        exception = modbus_write(port, turbine, offset, value, **options)
        return exception, times | {"got": time.monotonic()}

    def read(self, path, gateway=0):
        """The parsed answer, which goes on record, or None."""
        reading = self.ask(gateway, path)
        if reading["status"] != 200:
            return None
        self.readings.append(reading)
        return json.loads(reading["text"])

    def get(self, path, gateway=0):
        """Reads until there is an answer."""
        return eventually(lambda: self.read(path, gateway), path)

    def add_request(self, path, body, change, **fields):
        """Puts a request on record before its first attempt. `change` is what it asks to be set."""
        request = {"path": path, "body": body, "change": change, "attempts": []} | fields
        self.requests.append(request)
        return request

    def attempt(self, request, gateway, delay_s=0):
        time.sleep(delay_s)
        headers = key_header(request.get("key"))
        wait_s = request.get("wait_s", WAIT_S)
        answer = self.ask(gateway, request["path"], request["body"], headers=headers, wait_s=wait_s)
        request["attempts"].append(answer)
        return answer

    def restart(self, turbines):
        self.attempt(self.add_request("/restart", {"turbines": turbines}, {}), 0)

    def start_watching(self):
        self._watchers = [threading.Thread(target=self._watch, args=[n]) for n in (0, 1)]
        for thread in self._watchers:
            thread.start()

    def _watch(self, gateway):
        while self._watching:
            if answer := self.read("/cycles", gateway):
                self.last_cycles = (time.monotonic(), answer["cycles"], answer["known_stops"])
            self.readings.append(self.ask(gateway, "/status"))
            self.read(f"/turbines/{self.pick()}", gateway)
            time.sleep(WATCH_PERIOD_S)

    def stop_watching(self):
        self._watching = False
        for thread in self._watchers:
            thread.join()

    def wait_for_service(self):
        """Until both gateways have caught up, and every replica is reintegrated."""

        def serving():
            rows = (self.read("/status") or {}).get("turbines", [{}])
            ledgers = [(self.read("/gateways", one) or {}).get("ledger") for one in (0, 1)]
            return ledgers == ["current"] * 2 and all(it.get("whole_replicas") == 3 for it in rows)

        eventually(serving, "the site to start")


def read_trail(client, gateway):
    """The entire audit trail. After an error it starts again, so that no page is left out."""
    entries, page, deadline = [], {"next": ""}, time.monotonic() + LONG_WAIT_S
    while "next" in page and time.monotonic() < deadline:
        before = page["next"] and f"&before={page['next']}"
        page = body_of(client.ask(gateway, f"/audit?limit=1000{before}"))
        entries, page = (entries + page["entries"], page) if page else ([], {"next": ""})
    return entries


def final_gateway_state(client, credentials):
    """Tries every credential once more, and returns each gateway's alarms and audit trail."""
    for one, gateway in itertools.product(credentials, (0, 1)):
        one["tries"].append(client.ask(gateway, "/session", token=one["token"]))
    alarms = [body_of(client.ask(gateway, "/alarms?show=all&limit=1000")) for gateway in (0, 1)]
    trails = [read_trail(client, gateway) for gateway in (0, 1)]
    return {"alarms": [answer["alarms"] for answer in alarms], "trails": trails}
