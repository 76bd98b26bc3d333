"""Tests who can get into a site's gateways: over TLS, with credentials that expire, with a site
token that was replaced, and through the console in a real browser. maintenance_test.py runs these.
Each yields a sentence for whatever is wrong."""

import contextlib
import hashlib
import itertools
import json
import select
import shutil
import socket
import ssl
import subprocess
import tempfile
import time
from pathlib import Path

from harness.client import (
    CONNECTION_ERRORS,
    PASSWORD,
    body_of,
    call,
    endpoint,
    open_stream,
    tls_context,
)
from harness.launcher import GATEWAYS, LONG_WAIT_S, eventually, wait_until

HOUR_S, DAY_S = 3600, 86_400
CERTIFICATE_DAYS = 825
REMAINING_LIFE_S = 3
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
SECRETS = {"site.key", "authority.key", "gateway.token"}
CHROMIUM_FLAGS = ["--headless", "--no-sandbox", "--disable-gpu", "--remote-debugging-pipe"]
CHROMIUM_FLAGS += ["--window-size=1366,768"]  # a tablet's layout does not name the gateway
ROLES = ["viewer", "operator", "engineer"]
# From docs/console.md: a page, a word that it shows everyone, a button, and the least role for it.
BUTTONS = [
    ("array", "Selection", "Stop", "operator"),
    ("turbine", "Replicas", "Stop", "operator"),
    ("cluster", "Hosts", "Drain", "engineer"),
    ("control", "All turbines", "Set", "engineer"),
    ("accounts", "Change password", "New account", "engineer"),
]
LIVE = "Live from"
LOAD_TIME_S = 0.25  # for a page to fetch its data, before a button counts as absent


def handshake(url, context):
    """The gateway's certificate, or None if there was no handshake."""
    with contextlib.suppress(OSError), socket.create_connection(endpoint(url), 3) as link:
        with context.wrap_socket(link, server_hostname=endpoint(url)[0]) as secure:
            return secure.getpeercert()


def only_tls(array):
    older = ssl.create_default_context()
    older.maximum_version = ssl.TLSVersion.TLSv1_2
    for url in array.access["gateways"]:
        if call(url.replace("https:", "http:"), None, "/healthz")[0] == 200:
            yield f"{url} answers in the clear"
        if handshake(url, older):
            yield f"{url} speaks TLS 1.2"
        certificate = handshake(url, tls_context())
        begin, end = (ssl.cert_time_to_seconds(certificate[it]) for it in ("notBefore", "notAfter"))
        if end - begin != CERTIFICATE_DAYS * DAY_S:
            yield f"the certificate of {url} lasts {(end - begin) / DAY_S} days"
    other_site = array.folder / "another-site"
    words = "--turbines 1 --hosts 10.9.0.1 10.9.0.2 10.9.0.3 --plants 10.9.0.4 --gateways 10.9.0.5"
    subprocess.run(
        [array.tidal, "init", other_site, *words.split()], check=True, capture_output=True
    )
    command = [
        array.tidal,
        "status",
        "--gateway",
        url,
        "--token-file",
        array.site / "gateway.token",
    ]
    for site in (array.site, other_site):
        done = subprocess.run([*command, "--ca", site / "authority.crt"], capture_output=True)
        if (done.returncode == 0) != (site == array.site):
            yield f"with the authority of {site.name}, the command line exits {done.returncode}"


def only_its_own_secrets(array):
    for machine, address in array.addresses.items():
        held = b"".join(file.read_bytes() for file in (array.site / "machines" / address).iterdir())
        for name in SECRETS - ({"gateway.token"} if machine in GATEWAYS else set()):
            if (array.site / name).read_bytes().strip() in held:
                yield f"{machine} is given {name}"


def statuses(client, token):
    """The HTTP statuses that the token gets at both gateways, once they have caught up."""

    def settled():
        seen = {client.ask(gateway, "/session", token=token)["status"] for gateway in (0, 1)}
        return seen <= {200, 401} and seen

    return eventually(settled, "both gateways to answer")


def set_wall_clock(array, ahead_s):
    """Returns the environment in which a process sees a wall clock that is this far ahead."""
    clock, draft = array.folder / "clock", array.folder / "clock.new"
    draft.write_text(f"+{ahead_s:.1f}\n")
    draft.replace(clock)
    options = {"FAKETIME_NO_CACHE": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    return options | {"LD_PRELOAD": str(FAKETIME), "FAKETIME_TIMESTAMP_FILE": str(clock)}


def restart_gateways(array, **environment):
    array.terminate(*GATEWAYS)
    for gateway in GATEWAYS:
        array.deploy(gateway)
        array.launch(gateway, **environment)


def copy_of_session(client, session, left_s, opened):
    """Makes a session like this one, which was opened at that monotonic time, with little left."""

    def entry():
        logs = body_of(client.ask(0, "/ledgers/accounts")).get("by_life", [])
        segments = (body_of(client.ask(0, f"/ledgers/accounts?life={log}")) for log, _ in logs)
        rows = (row for segment in segments for row in segment.get("rows", []))
        return next((row for row in rows if digest(session) in row["body"]), None)

    def digest(secret):
        return hashlib.blake2b(secret.encode(), digest_size=32).hexdigest()

    row, secret = eventually(entry, "the session's entry"), session[::-1]
    body = json.loads(row["body"]) | {"hash": digest(secret)}
    body["ends"]["ms"] -= int(1000 * (12 * HOUR_S - (time.monotonic() - opened) - left_s))
    rows = [row | {"number": 1, "body": json.dumps(body)}]
    client.ask(1, "/ledgers/accounts", {"life": 7, "after": 0, "through": 1, "rows": rows})
    return secret


def credentials_expire(array, client):
    def grant(path, body, token=None):
        return body_of(client.ask(0, path, body, token=token))["token"]

    login = {"name": "expiring", "password": PASSWORD}
    client.ask(0, "/accounts", login | {"role": "operator"})
    session, made = grant("/session", login), time.monotonic()
    one_day = grant("/tokens", {"name": "brief", "days": 1}, session)
    usual = grant("/tokens", {"name": "usual"}, session)
    lifetimes_s = {one_day: DAY_S, usual: 365 * DAY_S}
    # Back at the true time, nothing may have been deleted meanwhile.
    for ahead_s in (12 * HOUR_S - 300, DAY_S - 300, 365 * DAY_S - 300, 365 * DAY_S + 1, 0):
        restart_gateways(array, **set_wall_clock(array, ahead_s))
        for token, lifetime_s in lifetimes_s.items():
            if (seen := statuses(client, token)) != {200 if ahead_s < lifetime_s else 401}:
                yield f"a token of {lifetime_s} s gets {seen} after {ahead_s} s"
        if (seen := statuses(client, session)) != {200}:
            yield f"a new session gets {seen} under wall clocks that are {ahead_s} s ahead"
    set_wall_clock(array, lifetimes_s[one_day])
    if not wait_until(lambda: statuses(client, one_day) == {401}, 1):
        yield "gateways that started a day behind take an old token once they know it"
    set_wall_clock(array, 0)
    brief = copy_of_session(client, session, REMAINING_LIFE_S, made)
    with open_stream(array.access["gateways"][1], brief) as stream:
        if stream.status != 200:
            yield f"a session with {REMAINING_LIFE_S} s left gets {stream.status}"
        with contextlib.suppress(*CONNECTION_ERRORS):
            if not wait_until(lambda: not stream.readline(), REMAINING_LIFE_S + 5):
                yield "the stream of a session still flows 5 s after its end"
    if not wait_until(lambda: statuses(client, brief) == {401}, 5):
        yield "a session does not end while its gateways run"


def a_new_site_token_ends_the_old(array, client):
    old = array.access["token"]
    child = body_of(client.ask(0, "/tokens", {"name": "child"}))["token"]
    (array.site / "gateway.token").unlink()
    array.edit_config()
    restart_gateways(array)
    for what, token, status in [
        ("the new site token", array.access["token"], 200),
        ("the old site token", old, 401),
        ("a token that it made", child, 401),
    ]:
        if (seen := statuses(client, token)) != {status}:
            yield f"{what} gets {seen}"


class Browser:
    """A headless Chromium, driven through its debugging pipe."""

    def __enter__(self):
        self._profile = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        # Chromium reads descriptor 3 and writes descriptor 4.
        shell = ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 >/dev/null 2>&1', "sh"]
        self._process = subprocess.Popen(
            [*shell, *CHROMIUM_FLAGS, f"--user-data-dir={self._profile.name}"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )
        self._numbers, self._unread, self._tab = itertools.count(), b"", {}
        self.enter(self.command("Target.createTarget", url="about:blank")["targetId"])
        return self

    def enter(self, target):
        """Sends later commands to this target, which is a tab or a frame from another site."""
        self._tab = self.command("Target.attachToTarget", flatten=True, targetId=target)

    def __exit__(self, *_):
        self._process.stdin.close()  # Chromium then quits
        self._process.wait()
        self._profile.cleanup()

    def _message(self):
        while b"\0" not in self._unread:
            if not (more := self._process.stdout.read(2**16)):
                raise RuntimeError("Chromium has ended")
            self._unread += more
        message, _, self._unread = self._unread.partition(b"\0")
        return json.loads(message)

    def command(self, method, **parameters):
        request = {"id": next(self._numbers), "method": method, "params": parameters} | self._tab
        self._process.stdin.write(json.dumps(request).encode() + b"\0")
        answers = (one for one in iter(self._message, None) if one.get("id") == request["id"])
        return next(answers).get("result", {})

    def value(self, expression):
        options = {"returnByValue": True, "awaitPromise": True}
        answer = self.command("Runtime.evaluate", expression=expression, **options)
        return answer.get("result", {}).get("value")


class ConsoleUser:
    def __init__(self, client, browser):
        self.client, self.browser = client, browser

    def sees(self, text):
        expression = f"document.body.innerText.includes({json.dumps(text)})"
        return wait_until(lambda: self.browser.value(expression), LONG_WAIT_S)

    def log_in(self, role):
        name = f"console-{role}"
        self.client.ask(0, "/accounts", {"name": name, "password": PASSWORD, "role": role})
        self.sees("Log in")
        for field, text in {"name": name, "password": PASSWORD}.items():
            self.browser.value(f"document.querySelector('[name={field}]').select()")
            self.browser.command("Input.insertText", text=text)
        self.browser.value("document.querySelector('form').requestSubmit()")
        return self.sees(LIVE)

    def wrong_buttons(self, role):
        for page, landmark, button, needed in BUTTONS:
            self.browser.value(f"location.hash = '#/{page}'")
            if not self.sees(landmark):
                yield f"the {role} cannot read the {page} page"
            labels = "[...document.querySelectorAll('button')].map(one => one.innerText)"
            allowed = ROLES.index(role) >= ROLES.index(needed)
            limit_s = LONG_WAIT_S if allowed else LOAD_TIME_S
            if wait_until(lambda: button in self.browser.value(labels), limit_s) != allowed:
                yield f"the {role} {'lacks' if allowed else 'has'} {button} on the {page} page"

    def leaks(self):
        if self.browser.command("Network.getCookies")["cookies"]:
            yield "the console has a cookie"
        with socket.create_server(("127.0.0.1", 0)) as elsewhere:
            url = f"http://127.0.0.1:{elsewhere.getsockname()[1]}"
            options = "{mode: 'no-cors', signal: AbortSignal.timeout(1000)}"
            self.browser.value(f"fetch('{url}', {options}).catch(() => 0)")
            if select.select([elsewhere], [], [], 0)[0]:
                yield "the page can reach something other than a gateway"
        script = "Object.assign(document.createElement('script'), {text: 'window.ran = true'})"
        if self.browser.value(f"document.body.append({script}), window.ran"):
            yield "the page runs a script that was slipped into it"

    def survives_logout(self, role):
        """Logging out must end the session itself. The engineer's account is removed instead."""
        token = self.browser.value("sessionStorage.token")
        if role == "engineer":
            self.client.ask(1, f"/accounts/console-{role}", method="DELETE")
        else:
            buttons = "[...document.querySelectorAll('button')]"
            self.browser.value(f"{buttons}.find(one => one.innerText == 'Log out').click()")
        if not self.sees("Log in") or "kW" in self.browser.value("document.body.innerText"):
            yield f"the {role} is still shown the array"
        if not wait_until(lambda: self.client.ask(1, "/session", token=token)["status"] == 401, 5):
            yield f"the session of the {role} still works"

    def frames_it(self, url):
        """The browser replaces a frame that it refuses by an error page."""
        page = self.client.array.folder / "foreign.html"
        page.write_text(f"<iframe src='{url}'></iframe>")
        self.browser.command("Page.navigate", url=page.as_uri())
        framed = "iframe", f"{url}/"

        def frames():
            targets = self.browser.command("Target.getTargets")["targetInfos"]
            return [one["targetId"] for one in targets if (one["type"], one["url"]) == framed]

        self.browser.enter(eventually(frames, "a frame")[0])
        return not self.browser.value("location.href").startswith("chrome-error:")


def use_the_console(client, skipped):
    if not shutil.which("chromium"):
        skipped.append("console: Chromium is not installed")
        return
    url = client.array.access["gateways"][0]
    with Browser() as browser:
        user = ConsoleUser(client, browser)
        browser.command("Page.navigate", url=url)
        for role in ROLES:
            if not user.log_in(role):
                yield f"the {role} cannot log in"
                return
            yield from user.wrong_buttons(role)
            yield from user.leaks()
            yield from user.survives_logout(role)
        if user.frames_it(url):
            yield "a foreign page can frame the console"
