"""Clerks grant rights and take them away, try them at both gateways, and acknowledge alarms.

Like the operators they judge nothing. A *pass* is a session or a token, with all that befell it.
"""

import itertools
import json
import random
import time

from clients import PATIENCE_S
from crew import Crew

PASSWORD = "correct horse battery"
LONGEST_LIFE_S = 3


def body_of(answer):
    return json.loads(answer["text"]) if 200 <= answer["status"] < 300 else {}


def read_trail(clients, gateway):
    """Begins again after an error. That is no wrong answer, but a trail with a hole would be."""
    entries, page, deadline = [], {"next": ""}, time.monotonic() + PATIENCE_S
    while "next" in page and time.monotonic() < deadline:
        before = page["next"] and f"&before={page['next']}"
        page = body_of(clients.ask(gateway, f"/audit?limit=1000{before}"))
        entries, page = (entries + page["entries"], page) if page else ([], {"next": ""})
    return entries


class Clerks(Crew):
    def work(self, seed):
        self._random = random.Random(f"clerks {seed}")
        self._numbers = itertools.count()
        self.record |= {"passes": [], "deeds": [], "acknowledgements": []}
        self.repeat(0.12, self._token)
        self.repeat(0.04, self._try_an_old_one)
        self.repeat(1, self._account)
        self.repeat(0.5, self._acknowledge)

    def _call(self, path, body=None, method=None, token=None):
        return self.clients.ask(
            self._random.randrange(2), path, body, method, token, wait_s=PATIENCE_S
        )

    def _deed(self, entry, path, body=None, method=None, token=None):
        """A call that the audit trail must have, as this action and subject."""
        answer = self._call(path, body, method, token) | {"entry": entry, "body": body or None}
        self.record["deeds"].append(answer)
        return answer

    def _grant(self, made):
        one = {"token": body_of(made).get("token"), "made": made, "end": None, "tries": []}
        if one["token"]:
            self.record["passes"].append(one)
            self._try_everywhere(one)
        return one

    def _try(self, one, gateway):
        one["tries"].append(
            self.clients.ask(gateway, "/session", token=one["token"], wait_s=PATIENCE_S)
        )

    def _try_everywhere(self, one):
        for gateway in (0, 1):
            self.soon(self._try, one, gateway)

    def _end(self, passes, *call, **options):
        """One in five is left alone, to be found again at the end."""
        if self.ended.wait(self._random.uniform(0, LONGEST_LIFE_S)) or self._random.random() < 0.2:
            return
        end = self._deed(*call, **options)
        for one in passes:
            one["end"] = end
        for pause_s in (0, 0.05, 0.2, 0.5, 1):
            self.ended.wait(pause_s)
            for one in (one for one in passes if one["token"]):
                self._try_everywhere(one)

    def _token(self):
        name = f"token-{next(self._numbers)}"
        one = self._grant(
            self._deed(f"token.add {name}", "/tokens", {"name": name, "role": "operator"})
        )
        if one["token"]:
            path = f"/tokens/{body_of(one['made'])['id']}"
            self._end([one], f"token.revoke {name}", path, method="DELETE")

    def _account(self):
        name = f"clerk-{next(self._numbers)}"
        login, path = {"name": name, "password": PASSWORD}, f"/accounts/{name}"
        made = self._deed(f"account.add {name}", "/accounts", login | {"role": "operator"})
        if body_of(made).get("outcome") != "saved":
            return
        session = self._grant(self._deed(f"login {name}", "/session", login))
        if not session["token"]:
            return
        token = self._grant(self._call("/tokens", {"name": name}, token=session["token"]))
        change = f"account.change {name}"
        match self._random.randrange(4):
            case 0:
                self._end([session], f"logout {name}", "/session", None, "DELETE", session["token"])
            case 1:
                self._end([session], change, path, {"password": PASSWORD.upper()}, "PATCH")
            case 2:
                self._end([session, token], change, path, {"role": "viewer"}, "PATCH")
            case 3:
                self._end([session, token], f"account.remove {name}", path, method="DELETE")

    def _acknowledge(self):
        """The newest only, which leaves others unacknowledged."""
        alarms = body_of(self._call("/alarms?show=all&limit=1")).get("alarms", [])
        for alarm in (alarm for alarm in alarms if "acknowledged" not in alarm):
            name = alarm["id"]
            answer = self._deed(
                f"alarm.acknowledge alarm {name}", f"/alarms/{name}/acknowledge", b""
            )
            self.record["acknowledgements"].append(answer | {"alarm": name})

    def _try_an_old_one(self):
        if self.record["passes"]:
            self._try_everywhere(self._random.choice(self.record["passes"]))


def closing_books(clients, passes):
    """What each gateway knows in the end."""
    for one, gateway in itertools.product(passes, (0, 1)):
        one["tries"].append(clients.ask(gateway, "/session", token=one["token"]))
    alarms = [body_of(clients.ask(gateway, "/alarms?show=all&limit=1000")) for gateway in (0, 1)]
    trails = [read_trail(clients, gateway) for gateway in (0, 1)]
    return {"alarms": [answer["alarms"] for answer in alarms], "trails": trails}
