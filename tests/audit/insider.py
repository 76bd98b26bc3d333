"""Tries to get more than a role allows, and to get in by the side doors.

As in intruder.py, an order that took effect all the same would leave a revision over.
"""

import contextlib
import http.client
import json
import re
import secrets
import socket
import ssl
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product

from clerks import PASSWORD
from clients import PATIENCE_S, call
from farm import wait_until
from feeds import POWER_LIMIT, modbus, modbus_write, open_stream
from intruder import GOOD, OPEN

ROLES = ["viewer", "operator", "engineer", "site token"]
# From docs/security.md. The first that matches counts.
NEEDS = [
    (r"\w+ /api/v1/(ledgers|trust)", "site token"),
    (r"\w+ /api/v1/accounts", "engineer"),
    (r"GET |\w+ /api/v1/(session|tokens)", "viewer"),
    (r"POST /api/v1/(setpoints|curtail|restart|alarms|demo)", "operator"),
    (r"", "engineer"),
]
NAMES = {"turbine": "0", "host": "0", "name": "demo", "ledger": "accounts"}
NONSENSE = [
    *(b"{", b"[]", b"\xff", b"[" * 100_000, b'{"name":"' + b"a" * 300_000 + b'"}'),
    *(b'{"turbines":[0],"percent":%s}' % word for word in (b"NaN", b"Infinity", b"-1e999")),
    *({"turbines": [0], "parameters": {"proportional_gain": bad}} for bad in (119, 2**32 + 150)),
    *({"turbines": [0], "parameters": bad} for bad in ({}, {"colour": 1}, None)),
    *(GOOD | {name: bad} for name in ("if_revision", "start_cycle") for bad in (-1, "1", [1, 2])),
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
    def __init__(self, farm):
        self.farm, self.url = farm, farm.access["gateways"][0]
        self.tokens = {"site token": farm.access["token"]}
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
            self.url, token, "/api/v1" + path, body, method, wait_s=PATIENCE_S, **options
        )
        return status, json.loads(text or "{}")

    def above_the_role(self):
        for method, path in (route for route in self.routes if route not in OPEN):
            needed = next(role for start, role in NEEDS if re.match(start, f"{method} {path}"))
            for role in ROLES[: ROLES.index(needed)]:
                body = None if method == "GET" else GOOD
                if (status := call(self.url, self.tokens[role], path, body, method)[0]) != 403:
                    yield f"{method} {path} answers {status} to the {role}"

    def by_tokens(self):
        own, other = (self.ask(role, "/tokens", {"name": role})[1] for role in ROLES[:2])
        gain = {"turbines": [0], "parameters": {"proportional_gain": 121}}
        for deed, *attempt in [
            ("make a higher token", "viewer", "/tokens", {"name": "up", "role": "operator"}),
            ("make a token with a token", own["token"], "/tokens", {"name": "child"}),
            ("give an order with its token", own["token"], "/setpoints", GOOD),
            ("revoke another's token", "viewer", f"/tokens/{other['id']}", None, "DELETE"),
            ("pass a parameter as a setpoint", "operator", "/setpoints", GOOD | gain),
            ("log in with a token's id", own["id"], "/status"),
        ]:
            if not 400 <= self.ask(*attempt)[0] < 500:
                yield f"a low role can {deed}"
        if other["id"] in str(self.ask("viewer", "/tokens")):
            yield "a viewer is shown another's token"

    def by_repeating(self):
        """A nonce makes one token, of its own session, and cannot bring a revoked one back."""
        body = {"name": "twice", "nonce": secrets.token_hex(16)}
        gateways = self.farm.access["gateways"]

        def make(url, role="operator"):
            text = call(url, self.tokens[role], "/api/v1/tokens", body, wait_s=PATIENCE_S)[1]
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

    def with_nonsense(self):
        token = self.tokens["site token"]
        for method, path in self.routes:
            takes_a_body = not re.search("drain|acknowledge|trust|/session$", path)
            for body in NONSENSE if method in ("POST", "PATCH") and takes_a_body else []:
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
            for attempt in (["/setpoints", GOOD], ["/status"], ["/setpoints", None, "OPTIONS"]):
                if (status := self.ask("operator", *attempt, headers=headers)[0]) != expected:
                    yield f"{attempt} answers {status} with {headers}"

    def by_guessing(self):
        def log_in(password, source, **headers):
            login = {"name": "engineer", "password": password}
            return self.ask(None, "/session", login, source=source, headers=headers)[0]

        disguises = [{"X-Forwarded-For": f"10.0.0.{number}"} for number in range(7)]
        answers = [log_in("a wrong guess", "127.0.0.2", **disguise) for disguise in disguises]
        if (answers := answers + [log_in(PASSWORD, "127.0.0.2")]) != [401] * 5 + [429] * 3:
            yield f"seven guesses and then the password get {answers}"
        if (status := log_in(PASSWORD, "127.0.0.3")) != 201:
            yield f"after guesses from elsewhere, an engineer gets {status}"

    def by_the_side_doors(self):
        address, port = self.farm.udp_address(("gateway", 0)), self.farm.access["modbus_port"]
        anyone = ssl.create_default_context()
        anyone.check_hostname, anyone.verify_mode = False, ssl.CERT_NONE
        with contextlib.suppress(OSError), socket.create_connection(address, 3) as link:
            with anyone.wrap_socket(link):
                yield "the gateways' link shakes hands with a stranger"
        for noise in (b"GET / HTTP/1.1\r\n\r\n", b"\x16\x03\x01\xff\xff" + b"\xff" * 70_000):
            with contextlib.suppress(OSError), socket.create_connection(address, 3) as link:
                link.sendall(noise)
                if len(link.recv(4096)) > 7:  # a TLS alert
                    yield "the gateways' link talks to a stranger"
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
            with contextlib.suppress(OSError, http.client.HTTPException):
                if not wait_until(lambda: not stream.readline(), 5):
                    yield "a removed account's stream still flows after 5 s"
        namesake = {"name": "viewer", "role": "engineer", "password": PASSWORD.upper()}
        self.ask("site token", "/accounts", namesake)
        if self.ask("viewer", "/session")[0] != 401:
            yield "a removed account's session works for its namesake"

    def by_racing(self):
        """A login with the old password, while that is being replaced at either gateway."""
        token, change = self.tokens["site token"], {"password": PASSWORD.upper()}
        for number, (url, lead_s) in enumerate(product(self.farm.access["gateways"], (0, 0.03))):
            login = {"name": f"racer-{number}", "password": PASSWORD}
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
        for file in self.farm.data_folder(("gateway", 0)).iterdir():
            if any(secret.encode() in file.read_bytes() for secret in hidden):
                yield f"{file.name} holds a password or a token in the clear"


def overreach(farm):
    insider = Insider(farm)
    yield from insider.above_the_role()
    yield from insider.by_tokens()
    yield from insider.by_repeating()
    yield from insider.with_nonsense()
    yield from insider.from_another_site()
    yield from insider.by_guessing()
    yield from insider.by_the_side_doors()
    yield from insider.after_removal()
    yield from insider.by_racing()
    yield from insider.on_the_disks()
