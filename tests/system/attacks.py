"""Attacks on the gateways of a running array: by an outsider who has no token or sends hostile
input, and by an insider who wants more than their role allows. Each yields a sentence for whatever
succeeds.

Every order here must be refused. One that took effect all the same would leave a revision that no
client asked for, which the judge's check of P3 finds.
"""

import contextlib
import json
import random
import re
import secrets
import socket
import ssl
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

from harness.client import (
    CONNECTION_ERRORS,
    PASSWORD,
    POWER_LIMIT,
    call,
    endpoint,
    modbus,
    modbus_write,
    open_stream,
)
from harness.launcher import LONG_WAIT_S, wait_until

VALID_ORDER = {"turbines": [0], "power_limit_w": 7}
REQUEST_ID = {"id": "0123456789abcdef", "expires_cycle": 1}
BAD_BODIES = [
    *(b"", b"{", b"null", b"[]", b"\xff\xfe", b"[" * 50_000, b'{"a":' * 5_000),
    b'{"turbines":[0],"power_limit_w":1e999}',
    b'{"turbines":[0],"power_limit_w":7} trailing',
    b'{"turbines":[0],"power_limit_w":7}\0 trailing',
    b'{"turbines":[0],"power_limit_w":7,"\xc3\x28":1}',
    {"turbines": [0]},
    {"power_limit_w": 7},
    *(
        VALID_ORDER | {"turbines": bad}
        for bad in ([], [0, 0], [-1], [0, 10**6], [2**32], [0.5], 0, "ALL")
    ),
    *(
        VALID_ORDER | {"power_limit_w": bad}
        for bad in (-1, 500_001, 2**32 + 7, 2**64 + 7, 7.5, "7", None)
    ),
    *(VALID_ORDER | {"speed_limit_urad_s": bad} for bad in (0, 399_999, 1_204_001, True)),
    *(
        VALID_ORDER | REQUEST_ID | {"id": bad}
        for bad in ("", "0x23456789abcdef", "-123456789abcdef", 7)
    ),
    *(
        VALID_ORDER | REQUEST_ID | {"expires_cycle": bad}
        for bad in ([], [1, 2], "1", -1, 2**64 - 1)
    ),
    *(
        VALID_ORDER | extra
        for extra in ({"run": 1}, {"colour": 1}, {"id": REQUEST_ID["id"]}, {"\ud800": 1})
    ),
]
BAD_CALLS = [
    *(("/api/v1/setpoints", body) for body in BAD_BODIES),
    *(("/api/v1/curtail", {"turbines": "all", "percent": bad}) for bad in (-0.1, 100.1, "5", None)),
    *(("/api/v1/restart", {"turbines": [0], "stop": bad}) for bad in (0, -1, "1")),
    ("/api/v1/turbines/0/reform", {"formation": 0, "revision": 0}),
    *(
        (f"/api/v1/turbines/{bad}", None)
        for bad in (-1, 10**6, 2**32, 2**64, "0x0", "%00", "")
    ),
    *((path, None) for path in ("/../site.key", "/%2e%2e/gateway.token", "/api/v1/setpoints")),
]
BAD_STREAMS = [
    b"\0" * 4096,
    b"GET /" + b"a" * 100_000 + b" HTTP/1.1\r\n\r\n",
    b"GET /\xff\xfe HTTP/1.1\r\n\r\n",
    b"POST /api/v1/setpoints HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n",
    b"POST /api/v1/setpoints HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nffffffffffffffff\r\n",
]
IDLE_CONNECTIONS = 600
# The routes that docs/security.md leaves open, and their answers. VALID_ORDER is no valid login.
OPEN = {
    **{("GET", path): 200 for path in ("/", "/healthz", "/openapi.json", "/api/v1/gateways")},
    ("POST", "/api/v1/session"): 400,
}


def without_the_token(url, token):
    paths = json.loads(call(url, None, "/openapi.json")[1])["paths"]
    for path, methods in paths.items():
        for method in sorted(set(map(str.upper, methods)) - {"PARAMETERS"}):
            expected = OPEN.get((method, path), 401)
            body = None if method == "GET" else VALID_ORDER
            for guess in (None, "", token[:-1], token + "0", token[::-1]):
                status, _ = call(url, guess, path.replace("{turbine}", "0"), body, method)
                if status != expected:
                    yield f"{method} {path} answers {status} to a wrong token"
    for path in (f"/api/v1/status?token={token}", "/healthz/../api/v1/status", "//api/v1/status"):
        if call(url, None, path)[0] < 400:
            yield f"{path} is served without a token"


def with_hostile_input(url, token):
    for path, body in BAD_CALLS:
        status, text = call(url, token, path, body)
        if not 400 <= status < 500 or not {"type", "title", "detail"} <= json.loads(text).keys():
            yield f"{path} answers {status} to {str(body)[:80]}"
    for stream in BAD_STREAMS:
        with socket.create_connection(endpoint(url), 3) as connection, contextlib.suppress(OSError):
            connection.sendall(stream)
            if connection.recv(12).endswith(b"200"):
                yield f"200 for {stream[:40]}"


def by_idle_connections(url, token):
    with contextlib.ExitStack() as stack:
        for _ in range(IDLE_CONNECTIONS):
            with contextlib.suppress(OSError):
                stack.enter_context(socket.create_connection(endpoint(url), 1)).send(b"GET /")
        if call(url, token, "/api/v1/summary")[0] != 200:
            yield f"{IDLE_CONNECTIONS} idle connections lock an operator out"


def by_reading_files(array):
    token = array.access["token"]
    for name in ("access.json", "site.key", "gateway.token"):
        if (array.run / name).stat().st_mode & 0o777 != 0o600:
            yield f"{name} is not of mode 0600"
    command_line = Path(f"/proc/{array.pids([('gateway', 0)])[0]}/cmdline")
    for place in (array.folder / "up.log", array.run / "run.json", command_line):
        if token in place.read_text():
            yield f"the token is in {place}"


def send_noise(array, seed):
    draw = random.Random(seed)
    nodes = [("turbine", 0, 0), ("turbine", 0, 1), ("turbine", 0, 2), ("gateway", 0)]
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for address in map(array.udp_address, nodes):
            for size in (0, 1, 65_000, *draw.choices(range(1500), k=50)):
                sender.sendto(draw.randbytes(size), address)


def attack_as_outsider(array, seed):
    url, token = array.access["gateways"][1], array.access["token"]
    send_noise(array, seed)
    yield from by_reading_files(array)
    yield from without_the_token(url, token)
    yield from with_hostile_input(url, token)
    yield from by_idle_connections(url, token)


ROLES = ["viewer", "operator", "engineer", "site token"]
# The least role for each route, from docs/security.md. The first pattern that matches counts.
NEEDS = [
    (r"\w+ /api/v1/(ledgers|trust)", "site token"),
    (r"\w+ /api/v1/accounts", "engineer"),
    (r"GET |\w+ /api/v1/(session|tokens)", "viewer"),
    (r"POST /api/v1/(setpoints|curtail|restart|alarms|demo)", "operator"),
    (r"POST /api/v1/(lock|unlock|export-limit|logbook)$", "operator"),
    (r"", "engineer"),
]
NAMES = {"turbine": "0", "host": "0", "name": "demo", "ledger": "accounts"}
INVALID_BODIES = [
    *(b"{", b"[]", b"\xff", b"[" * 100_000, b'{"name":"' + b"a" * 300_000 + b'"}'),
    *(b'{"turbines":[0],"percent":%s}' % word for word in (b"NaN", b"Infinity", b"-1e999")),
    *({"turbines": [0], "parameters": {"proportional_gain": bad}} for bad in (119, 2**32 + 150)),
    *({"turbines": [0], "parameters": bad} for bad in ({}, {"colour": 1}, None)),
    *(
        VALID_ORDER | {name: bad}
        for name in ("if_revision", "start_cycle")
        for bad in (-1, "1", [1, 2])
    ),
    *({"name": bad, "role": "viewer", "password": PASSWORD} for bad in ("", "site token", "a\n")),
    {"name": "short", "role": "viewer", "password": "elevenchars"},
    *({"name": "odd", "days": bad} for bad in (0, -1, 3651, 2**64, 1.5)),
    *({"for_s": bad} for bad in (-1, 86_401, 2**64)),
    {"fault": "stall_host", "host": 2**32},
    {"life": 1, "after": 2**63, "through": 1, "rows": [{}]},
]
QUERIES = ["limit=-1", "points=0", "last_s=99999999999999999999", "turbine=NaN", "before=%00'"]
QUERIES += [
    "text=%ff%27",
    "search=%ff",
    "cycle=9223372036854775807",
    "from_utc_ms=-9223372036854775808",
]


class Insider:
    def __init__(self, array):
        self.array, self.url = array, array.access["gateways"][0]
        self.tokens = {"site token": array.access["token"]}
        for role in ROLES[:3]:
            login = {"name": role, "password": PASSWORD}
            self.ask("site token", "/accounts", login | {"role": role})
            self.tokens[role] = self.ask(None, "/session", login)[1]["token"]
        paths = json.loads(call(self.url, None, "/openapi.json")[1])["paths"]
        self.routes = [
            (method.upper(), re.sub(r"{(\w+)}", lambda name: NAMES.get(name[1], "0-1"), path))
            for path, methods in paths.items()
            for method in sorted(methods.keys() - {"parameters"})
        ]

    def ask(self, who, path, body=None, method=None, **options):
        token = self.tokens.get(who, who)
        status, text = call(
            self.url, token, "/api/v1" + path, body, method, wait_s=LONG_WAIT_S, **options
        )
        return status, json.loads(text or "{}")

    def above_the_role(self):
        for method, path in (route for route in self.routes if route not in OPEN):
            needed = next(role for start, role in NEEDS if re.match(start, f"{method} {path}"))
            for role in ROLES[: ROLES.index(needed)]:
                body = None if method == "GET" else VALID_ORDER
                if (status := call(self.url, self.tokens[role], path, body, method)[0]) != 403:
                    yield f"{method} {path} answers {status} to the {role}"

    def by_tokens(self):
        own, other = (self.ask(role, "/tokens", {"name": role})[1] for role in ROLES[:2])
        gain = {"turbines": [0], "parameters": {"proportional_gain": 121}}
        for action, *attempt in [
            ("make a higher token", "viewer", "/tokens", {"name": "up", "role": "operator"}),
            ("make a token with a token", own["token"], "/tokens", {"name": "child"}),
            ("give an order with its token", own["token"], "/setpoints", VALID_ORDER),
            ("revoke another's token", "viewer", f"/tokens/{other['id']}", None, "DELETE"),
            ("pass a parameter as a setpoint", "operator", "/setpoints", VALID_ORDER | gain),
            ("log in with a token's id", own["id"], "/status"),
        ]:
            if not 400 <= self.ask(*attempt)[0] < 500:
                yield f"a low role can {action}"
        if other["id"] in str(self.ask("viewer", "/tokens")):
            yield "a viewer is shown another's token"

    def by_repeating(self):
        """A nonce makes one token, of its own session, and cannot bring a revoked one back."""
        body = {"name": "twice", "nonce": secrets.token_hex(16)}
        gateways = self.array.access["gateways"]

        def make(url, role="operator"):
            text = call(url, self.tokens[role], "/api/v1/tokens", body, wait_s=LONG_WAIT_S)[1]
            return json.loads(text).get("token")

        with ThreadPoolExecutor() as pool:
            made = set(pool.map(make, gateways * 2))
        tokens = self.ask("operator", "/tokens")[1]["tokens"]
        listed = [token for token in tokens if token["name"] == body["name"]]
        if len(made) != 1 or len(listed) != 1:
            yield f"one nonce makes {len(made)} tokens, and {len(listed)} are listed"
        if make(self.url, "viewer") in made:
            yield "whoever knows the nonce gets the token"
        self.ask("operator", f"/tokens/{listed[0]['id']}", method="DELETE")
        if any(map(make, gateways)) or self.ask(made.pop(), "/session")[0] != 401:
            yield "a repeated nonce brings a revoked token back"

    def with_invalid_input(self):
        token = self.tokens["site token"]
        for method, path in self.routes:
            takes_a_body = not re.search("drain|acknowledge|trust|/session$", path)
            for body in INVALID_BODIES if method in ("POST", "PATCH") and takes_a_body else []:
                status, text = call(self.url, token, path, body, method)
                cut_off = status == 0 and len(body) > 256 * 1024
                if not (cut_off or 400 <= status < 500 and "detail" in json.loads(text)):
                    yield f"{method} {path} answers {status} to {str(body)[:80]}"
            for query in QUERIES if method == "GET" and "stream" not in path else []:
                if not 200 <= (status := call(self.url, token, f"{path}?{query}")[0]) < 500:
                    yield f"GET {path}?{query} answers {status}"

    def from_another_site(self):
        port = self.url.rpartition(":")[2]
        origins = ["http://evil.example", "null", f"{self.url}.evil.example", f"{self.url}0"]
        names = ["evil.example", "127.0.0.1.evil.example", "localhost.evil.example"]
        cases = [({"Origin": origin}, 403) for origin in origins]
        cases += [({"Host": f"{name}:{port}"}, 421) for name in names]
        for headers, expected in cases:
            for attempt in (
                ["/setpoints", VALID_ORDER],
                ["/status"],
                ["/setpoints", None, "OPTIONS"],
            ):
                if (status := self.ask("operator", *attempt, headers=headers)[0]) != expected:
                    yield f"{attempt} answers {status} with {headers}"

    def by_guessing(self):
        def log_in(password, source, **headers):
            login = {"name": "engineer", "password": password}
            return self.ask(None, "/session", login, source=source, headers=headers)[0]

        forged_headers = [{"X-Forwarded-For": f"10.0.0.{number}"} for number in range(7)]
        answers = [log_in("a wrong guess", "127.0.0.2", **header) for header in forged_headers]
        if (answers := answers + [log_in(PASSWORD, "127.0.0.2")]) != [401] * 5 + [429] * 3:
            yield f"seven guesses and then the password get {answers}"
        if (status := log_in(PASSWORD, "127.0.0.3")) != 201:
            yield f"after guesses from elsewhere, an engineer gets {status}"

    def through_other_ports(self):
        address, port = self.array.udp_address(("gateway", 0)), self.array.access["modbus_port"]
        anyone = ssl.create_default_context()
        anyone.check_hostname, anyone.verify_mode = False, ssl.CERT_NONE
        with contextlib.suppress(OSError), socket.create_connection(address, 3) as link:
            with anyone.wrap_socket(link):
                yield "the gateways' link completes a handshake with an unknown peer"
        for noise in (b"GET / HTTP/1.1\r\n\r\n", b"\x16\x03\x01\xff\xff" + b"\xff" * 70_000):
            with contextlib.suppress(OSError), socket.create_connection(address, 3) as link:
                link.sendall(noise)
                if len(link.recv(4096)) > 7:  # a TLS alert
                    yield "the gateways' link answers an unknown peer"
        if (exception := modbus_write(port, 0, POWER_LIMIT, 7)) != 1:
            yield f"a Modbus write that is not allowed gets exception {exception}"
        for function in sorted(set(range(128)) - {3, 4}):
            answer = modbus(port, struct.pack(">BHHBH", function, 115, 1, 2, 7))
            if answer and answer[0] < 0x80:
                yield f"Modbus function {function} is carried out"

    def after_removal(self):
        """Neither an open stream nor a namesake keeps a removed account's rights alive."""
        with open_stream(self.url, self.tokens["viewer"]) as stream:
            self.ask("site token", "/accounts/viewer", method="DELETE")
            with contextlib.suppress(*CONNECTION_ERRORS):
                if not wait_until(lambda: not stream.readline(), 5):
                    yield "a removed account's stream still flows after 5 s"
        namesake = {"name": "viewer", "role": "engineer", "password": PASSWORD.upper()}
        self.ask("site token", "/accounts", namesake)
        if self.ask("viewer", "/session")[0] != 401:
            yield "a removed account's session works for its namesake"

    def by_racing(self):
        """A login with the old password, while that is being replaced at either gateway."""
        token, change = self.tokens["site token"], {"password": PASSWORD.upper()}
        for number, (url, lead_s) in enumerate(product(self.array.access["gateways"], (0, 0.03))):
            login = {"name": f"race-{number}", "password": PASSWORD}
            self.ask("site token", "/accounts", login | {"role": "viewer"})
            with ThreadPoolExecutor() as pool:
                path = f"/api/v1/accounts/{login['name']}"
                changed = pool.submit(call, url, token, path, change, "PATCH")
                time.sleep(lead_s)
                session = self.ask(None, "/session", login)[1].get("token")
            if '"saved"' in changed.result()[1] and self.ask(session, "/session")[0] == 200:
                yield "a login that raced a new password outlives it"

    def on_the_disks(self):
        hidden = [PASSWORD, *self.tokens.values()]
        for file in self.array.data_folder(("gateway", 0)).iterdir():
            if any(secret.encode() in file.read_bytes() for secret in hidden):
                yield f"{file.name} holds a password or a token in the clear"


def attack_as_insider(array):
    insider = Insider(array)
    yield from insider.above_the_role()
    yield from insider.by_tokens()
    yield from insider.by_repeating()
    yield from insider.with_invalid_input()
    yield from insider.from_another_site()
    yield from insider.by_guessing()
    yield from insider.through_other_ports()
    yield from insider.after_removal()
    yield from insider.by_racing()
    yield from insider.on_the_disks()
