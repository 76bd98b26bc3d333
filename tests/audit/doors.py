"""The ways into a site's gateways: TLS, rights that run out, and a site token that is replaced."""

import contextlib
import http.client
import socket
import ssl
import subprocess
import time
from pathlib import Path

from clerks import PASSWORD, body_of
from clients import call, trust
from estate import GATEWAYS
from farm import wait_until
from feeds import open_stream
from intruder import endpoint
from probes import eventually

HOUR_S, DAY_S = 3600, 86_400
CERTIFICATE_DAYS = 825
LAST_MOMENTS_S = 1
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
SECRETS = {"site.key", "authority.key", "gateway.token"}


def handshake(url, context):
    """The gateway's certificate, or None if there was no handshake."""
    with contextlib.suppress(OSError), socket.create_connection(endpoint(url), 3) as link:
        with context.wrap_socket(link, server_hostname=endpoint(url)[0]) as secure:
            return secure.getpeercert()


def only_tls(farm):
    older = ssl.create_default_context()
    older.maximum_version = ssl.TLSVersion.TLSv1_2
    for url in farm.access["gateways"]:
        if call(url.replace("https:", "http:"), None, "/healthz")[0] == 200:
            yield f"{url} answers in the clear"
        if handshake(url, older):
            yield f"{url} speaks TLS 1.2"
        certificate = handshake(url, trust())
        begin, end = (ssl.cert_time_to_seconds(certificate[it]) for it in ("notBefore", "notAfter"))
        if end - begin != CERTIFICATE_DAYS * DAY_S:
            yield f"the certificate of {url} lasts {(end - begin) / DAY_S} days"
    stranger = farm.folder / "another-site"
    words = "--turbines 1 --hosts 10.9.0.1 10.9.0.2 10.9.0.3 --plants 10.9.0.4 --gateways 10.9.0.5"
    subprocess.run([farm.tidal, "init", stranger, *words.split()], check=True, capture_output=True)
    command = [farm.tidal, "status", "--gateway", url, "--token-file", farm.site / "gateway.token"]
    for site in (farm.site, stranger):
        done = subprocess.run([*command, "--ca", site / "authority.crt"], capture_output=True)
        if (done.returncode == 0) != (site == farm.site):
            yield f"with the authority of {site.name}, the command line exits {done.returncode}"


def only_its_own_secrets(farm):
    for machine, address in farm.addresses.items():
        held = b"".join(file.read_bytes() for file in (farm.site / "machines" / address).iterdir())
        for name in SECRETS - ({"gateway.token"} if machine in GATEWAYS else set()):
            if (farm.site / name).read_bytes().strip() in held:
                yield f"{machine} is given {name}"


def statuses(clients, token):
    """At both gateways, once they are up and have caught up."""

    def settled():
        seen = {clients.ask(gateway, "/session", token=token)["status"] for gateway in (0, 1)}
        return seen <= {200, 401} and seen

    return eventually(settled, "both gateways to answer")


def set_wall_clock(farm, ahead_s):
    """Returns the environment in which a process sees that clock."""
    clock, draft = farm.folder / "clock", farm.folder / "clock.new"
    draft.write_text(f"+{ahead_s:.1f}\n")
    draft.replace(clock)
    options = {"FAKETIME_NO_CACHE": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    return options | {"LD_PRELOAD": str(FAKETIME), "FAKETIME_TIMESTAMP_FILE": str(clock)}


def restart_gateways(farm, **environment):
    farm.halt(*GATEWAYS)
    for gateway in GATEWAYS:
        farm.deploy(gateway)
        farm.launch(gateway, **environment)


def rights_run_out(farm, clients):
    def grant(path, body, token=None):
        return body_of(clients.ask(0, path, body, token=token))["token"]

    login = {"name": "mayfly", "password": PASSWORD}
    clients.ask(0, "/accounts", login | {"role": "operator"})
    session, made = grant("/session", login), time.monotonic()
    brief = grant("/tokens", {"name": "brief", "days": 1}, session)
    usual = grant("/tokens", {"name": "usual"}, session)
    lifetimes_s = {session: 12 * HOUR_S, brief: DAY_S, usual: 365 * DAY_S}
    # Back at the true time, nothing may have been deleted meanwhile.
    for ahead_s in (12 * HOUR_S - 300, DAY_S - 300, 365 * DAY_S - 300, 365 * DAY_S + 1, 0):
        restart_gateways(farm, **set_wall_clock(farm, ahead_s))
        for token, lifetime_s in lifetimes_s.items():
            if (seen := statuses(clients, token)) != {200 if ahead_s < lifetime_s else 401}:
                yield f"a right of {lifetime_s} s gets {seen} after {ahead_s} s"
    set_wall_clock(farm, lifetimes_s[brief])
    if (seen := statuses(clients, session)) != {401}:
        yield f"gateways that started a day behind give an old session {seen} once they know it"
    left_s = lifetimes_s[session] - (time.monotonic() - made)
    restart_gateways(farm, **set_wall_clock(farm, left_s - LAST_MOMENTS_S))
    statuses(clients, session)
    with open_stream(farm.access["gateways"][1], session) as stream:
        with contextlib.suppress(OSError, http.client.HTTPException):
            if not wait_until(lambda: not stream.readline(), LAST_MOMENTS_S + 5):
                yield "the stream of a session still flows 5 s after its end"
    if not wait_until(lambda: statuses(clients, session) == {401}, 5):
        yield "a session does not end while its gateways run"


def a_new_site_token_ends_the_old(farm, clients):
    old = farm.access["token"]
    child = body_of(clients.ask(0, "/tokens", {"name": "child"}))["token"]
    (farm.site / "gateway.token").unlink()
    farm.edit_config()
    restart_gateways(farm)
    for what, token, status in [
        ("the new site token", farm.access["token"], 200),
        ("the old site token", old, 401),
        ("a token that it made", child, 401),
    ]:
        if (seen := statuses(clients, token)) != {status}:
            yield f"{what} gets {seen}"
