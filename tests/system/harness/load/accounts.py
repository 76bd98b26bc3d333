"""Clients of what the gateways keep: accounts, sessions, tokens and alarms."""

import itertools
import random

from harness.client import PASSWORD, body_of
from harness.launcher import LONG_WAIT_S
from harness.load.process import ClientProcess


class AccountClients(ClientProcess):
    """Makes credentials (sessions and tokens), ends them in every way, tries them at both gateways
    before and after, and acknowledges alarms."""

    LONGEST_LIFETIME_S = 3

    def work(self, seed):
        self._random = random.Random(f"clerks {seed}")
        self._numbers = itertools.count()
        self.record |= {"credentials": [], "actions": [], "acknowledgements": []}
        self.repeat(0.12, self._token)
        self.repeat(0.04, self._try_an_old_one)
        self.repeat(1, self._account)
        self.repeat(0.5, self._acknowledge)

    def _call(self, path, body=None, method=None, token=None):
        return self.client.ask(
            self._random.randrange(2), path, body, method, token, wait_s=LONG_WAIT_S
        )

    def _audited_call(self, entry, path, body=None, method=None, token=None):
        """A call for which the audit trail must have `entry`, as "action subject"."""
        answer = self._call(path, body, method, token) | {"entry": entry, "body": body or None}
        self.record["actions"].append(answer)
        return answer

    def _grant(self, made):
        one = {"token": body_of(made).get("token"), "made": made, "end": None, "tries": []}
        if one["token"]:
            self.record["credentials"].append(one)
            self._try_everywhere(one)
        return one

    def _try(self, one, gateway):
        one["tries"].append(
            self.client.ask(gateway, "/session", token=one["token"], wait_s=LONG_WAIT_S)
        )

    def _try_everywhere(self, one):
        for gateway in (0, 1):
            self.soon(self._try, one, gateway)

    def _end(self, credentials, *call, **options):
        """Ends the credentials by `call`. One in five is left valid, to be tried at the end."""
        if (
            self.ended.wait(self._random.uniform(0, self.LONGEST_LIFETIME_S))
            or self._random.random() < 0.2
        ):
            return
        end = self._audited_call(*call, **options)
        for one in credentials:
            one["end"] = end
        for pause_s in (0, 0.05, 0.2, 0.5, 1):
            self.ended.wait(pause_s)
            for one in (one for one in credentials if one["token"]):
                self._try_everywhere(one)

    def _token(self):
        name = f"token-{next(self._numbers)}"
        one = self._grant(
            self._audited_call(f"token.add {name}", "/tokens", {"name": name, "role": "operator"})
        )
        if one["token"]:
            path = f"/tokens/{body_of(one['made'])['id']}"
            self._end([one], f"token.revoke {name}", path, method="DELETE")

    def _account(self):
        name = f"user-{next(self._numbers)}"
        login, path = {"name": name, "password": PASSWORD}, f"/accounts/{name}"
        made = self._audited_call(f"account.add {name}", "/accounts", login | {"role": "operator"})
        if body_of(made).get("outcome") != "saved":
            return
        session = self._grant(self._audited_call(f"login {name}", "/session", login))
        if not session["token"]:
            return
        token = self._grant(self._call("/tokens", {"name": name}, token=session["token"]))
        change = f"account.change {name}"
        match self._random.randrange(4):
            case 0:
                self._end([session], f"logout {name}", "/session", None, "DELETE", session["token"])
            case 1:
                self._end([session, token], change, path, {"password": PASSWORD.upper()}, "PATCH")
            case 2:
                self._end([session, token], change, path, {"role": "viewer"}, "PATCH")
            case 3:
                self._end([session, token], f"account.remove {name}", path, method="DELETE")

    def _acknowledge(self):
        """Only the newest alarm, so that others stay unacknowledged."""
        alarms = body_of(self._call("/alarms?show=all&limit=1")).get("alarms", [])
        for alarm in (alarm for alarm in alarms if "acknowledged" not in alarm):
            name = alarm["id"]
            answer = self._audited_call(
                f"alarm.acknowledge alarm {name}", f"/alarms/{name}/acknowledge", b""
            )
            self.record["acknowledgements"].append(answer | {"alarm": name})

    def _try_an_old_one(self):
        if self.record["credentials"]:
            self._try_everywhere(self._random.choice(self.record["credentials"]))
