"""Sits at the console in a real browser: who is shown what, and what the page can reach."""

import json
import select
import shutil
import socket

from browser import Browser
from clerks import PASSWORD
from clients import PATIENCE_S
from farm import wait_until
from probes import eventually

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
GLANCE_S = 0.25  # for a page to fetch its data, before a button counts as absent


class Visitor:
    def __init__(self, clients, browser):
        self.clients, self.browser = clients, browser

    def sees(self, text):
        expression = f"document.body.innerText.includes({json.dumps(text)})"
        return wait_until(lambda: self.browser.value(expression), PATIENCE_S)

    def log_in(self, role):
        name = f"console-{role}"
        self.clients.ask(0, "/accounts", {"name": name, "password": PASSWORD, "role": role})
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
            limit_s = PATIENCE_S if allowed else GLANCE_S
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

    def outstays(self, role):
        """Logging out must end the session itself. The engineer is removed instead."""
        token = self.browser.value("sessionStorage.token")
        if role == "engineer":
            self.clients.ask(1, f"/accounts/console-{role}", method="DELETE")
        else:
            buttons = "[...document.querySelectorAll('button')]"
            self.browser.value(f"{buttons}.find(one => one.innerText == 'Log out').click()")
        if not self.sees("Log in") or "kW" in self.browser.value("document.body.innerText"):
            yield f"the {role} is still shown the array"
        if not wait_until(lambda: self.clients.ask(1, "/session", token=token)["status"] == 401, 5):
            yield f"the session of the {role} still works"

    def frames_it(self, url):
        """A page that is refused as a frame is replaced by the browser's own."""
        page = self.clients.farm.folder / "foreign.html"
        page.write_text(f"<iframe src='{url}'></iframe>")
        self.browser.command("Page.navigate", url=page.as_uri())
        framed = "iframe", f"{url}/"

        def frames():
            targets = self.browser.command("Target.getTargets")["targetInfos"]
            return [one["targetId"] for one in targets if (one["type"], one["url"]) == framed]

        self.browser.enter(eventually(frames, "a frame")[0])
        return not self.browser.value("location.href").startswith("chrome-error:")


def visit(clients, skipped):
    if not shutil.which("chromium"):
        skipped.append("console: no Chromium")
        return
    url = clients.farm.access["gateways"][0]
    with Browser() as browser:
        visitor = Visitor(clients, browser)
        browser.command("Page.navigate", url=url)
        for role in ROLES:
            if not visitor.log_in(role):
                yield f"the {role} cannot log in"
                return
            yield from visitor.wrong_buttons(role)
            yield from visitor.leaks()
            yield from visitor.outstays(role)
        if visitor.frames_it(url):
            yield "a foreign page can frame the console"
