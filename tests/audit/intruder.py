"""Tries to get in without the token, and to do harm with it.

Every request here must be turned away. One that took effect all the same would leave a revision
that no client asked for, which the check of P3 finds.
"""

import contextlib
import json
import random
import socket
from pathlib import Path

from clients import call

GOOD = {"turbines": [0], "power_limit_w": 7}
LABEL = {"id": "0123456789abcdef", "expires_cycle": 1}
BAD_BODIES = [
    *(b"", b"{", b"null", b"[]", b"\xff\xfe", b"[" * 50_000, b'{"a":' * 5_000),
    b'{"turbines":[0],"power_limit_w":1e999}',
    b'{"turbines":[0],"power_limit_w":7} trailing',
    b'{"turbines":[0],"power_limit_w":7}\0 trailing',
    b'{"turbines":[0],"power_limit_w":7,"\xc3\x28":1}',
    {"turbines": [0]},
    {"power_limit_w": 7},
    *(
        GOOD | {"turbines": bad}
        for bad in ([], [0, 0], [-1], [0, 10**6], [2**32], [0.5], 0, "ALL")
    ),
    *(
        GOOD | {"power_limit_w": bad}
        for bad in (-1, 500_001, 2**32 + 7, 2**64 + 7, 7.5, "7", None)
    ),
    *(GOOD | {"speed_limit_urad_s": bad} for bad in (0, 399_999, 1_204_001, True)),
    *(GOOD | LABEL | {"id": bad} for bad in ("", "0x23456789abcdef", "-123456789abcdef", 7)),
    *(GOOD | LABEL | {"expires_cycle": bad} for bad in ([], [1, 2], "1", -1, 2**64 - 1)),
    *(GOOD | extra for extra in ({"run": 1}, {"colour": 1}, {"id": LABEL["id"]}, {"\ud800": 1})),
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


def endpoint(url):
    host, port = url.partition("://")[2].split(":")
    return host, int(port)


# What a stranger gets where docs/security.md lets one in. GOOD is an order, and so no login.
OPEN = {
    **{("GET", path): 200 for path in ("/", "/healthz", "/openapi.json", "/api/v1/gateways")},
    ("POST", "/api/v1/session"): 400,
}


def without_the_token(url, token):
    paths = json.loads(call(url, None, "/openapi.json")[1])["paths"]
    for path, methods in paths.items():
        for method in sorted(set(map(str.upper, methods)) - {"PARAMETERS"}):
            expected = OPEN.get((method, path), 401)
            body = None if method == "GET" else GOOD
            for guess in (None, "", token[:-1], token + "0", token[::-1]):
                status, _ = call(url, guess, path.replace("{turbine}", "0"), body, method)
                if status != expected:
                    yield f"{method} {path} answers {status} to a wrong token"
    for path in (f"/api/v1/status?token={token}", "/healthz/../api/v1/status", "//api/v1/status"):
        if call(url, None, path)[0] < 400:
            yield f"{path} lets a stranger in"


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


def by_crowding(url, token):
    with contextlib.ExitStack() as stack:
        for _ in range(IDLE_CONNECTIONS):
            with contextlib.suppress(OSError):
                stack.enter_context(socket.create_connection(endpoint(url), 1)).send(b"GET /")
        if call(url, token, "/api/v1/summary")[0] != 200:
            yield f"{IDLE_CONNECTIONS} idle strangers lock an operator out"


def by_looking_around(farm):
    token = farm.access["token"]
    for name in ("access.json", "site.key", "gateway.token"):
        if (farm.run / name).stat().st_mode & 0o777 != 0o600:
            yield f"{name} is not of mode 0600"
    command_line = Path(f"/proc/{farm.pids([('gateway', 0)])[0]}/cmdline")
    for place in (farm.folder / "up.log", farm.run / "run.json", command_line):
        if token in place.read_text():
            yield f"the token is in {place}"


def send_noise(farm, seed):
    draw = random.Random(seed)
    nodes = [("turbine", 0, 0), ("turbine", 0, 1), ("turbine", 0, 2), ("gateway", 0)]
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for address in map(farm.udp_address, nodes):
            for size in (0, 1, 65_000, *draw.choices(range(1500), k=50)):
                sender.sendto(draw.randbytes(size), address)


def intrude(farm, seed):
    url, token = farm.access["gateways"][1], farm.access["token"]
    send_noise(farm, seed)
    yield from by_looking_around(farm)
    yield from without_the_token(url, token)
    yield from with_hostile_input(url, token)
    yield from by_crowding(url, token)
