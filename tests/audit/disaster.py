"""A backup is made under load. Later every host and gateway loses its disk, and it is restored."""

import shutil

import ledger
from clerks import PASSWORD, body_of, read_trail
from estate import GATEWAYS, PLANT
from evidence import flat
from probes import eventually

REPORT_CYCLES = 10
LOGIN = {"name": "survivor", "password": PASSWORD}


class Backup:
    def __init__(self, farm, clients):
        self.farm, self.clients, self.file = farm, clients, farm.folder / "backup"
        self._post("/accounts", LOGIN | {"role": "operator"})
        self._kept, self._revoked = (self._post("/tokens", {"name": name}) for name in "ab")
        clients.ask(0, f"/tokens/{self._revoked['id']}", method="DELETE")
        self._entries = {entry["id"] for entry in read_trail(clients, 0)}
        self._before = self._rows()
        eventually(lambda: farm.status_of("backup", self.file) == 0, "a backup")
        self._after = self._rows(later_than=self._rows())

    def _post(self, path, body):
        return body_of(self.clients.ask(0, path, body))

    def _rows(self, later_than=()):
        """The status of each turbine, once all have setpoints and a report after those given."""

        def complete():
            rows = body_of(self.clients.ask(0, "/status")).get("turbines", [{}])
            pairs = zip(rows, later_than)
            newer = all(row.get("cycle", 0) > old["cycle"] + REPORT_CYCLES for row, old in pairs)
            return newer and all("revision" in row for row in rows) and rows

        return eventually(complete, "every turbine's setpoints")

    def lose_every_disk(self):
        """The turbines keep theirs, so they know that setpoints are missing."""
        for machine in [*self.farm.hosts, *GATEWAYS]:
            shutil.rmtree(self.farm.home(machine) / "data")
            self.farm.deploy(machine)
            self.farm.launch(machine)
        self.farm.launch(PLANT)

    def _reform(self):
        def hold_of(turbine):
            return body_of(self.clients.ask(0, f"/turbines/{turbine}")).get("hold")

        for turbine in (row["turbine"] for row in self._before if row["revision"]):
            hold = eventually(lambda: hold_of(turbine), "a unit without setpoints to be held")
            body = {name: hold[name] for name in ("formation", "revision")}
            self._post(f"/turbines/{turbine}/reform", body)

    def restore(self):
        content, status_of = self.file.read_bytes(), self.farm.status_of
        if self.file.stat().st_mode & 0o077:
            yield "others may read the backup"
        if any(it.encode() in content for it in (PASSWORD, self._kept["token"])):
            yield "the backup holds a password or a token in the clear"
        partial = self.file.with_name("backup.partial")
        eventually(lambda: status_of("backup", self.file) == 1 and partial.exists(), "a .partial")
        if self.file.read_bytes() != content:
            yield "a backup of units without setpoints replaced a good one"
        self._reform()
        empty = self._rows()
        partial.write_bytes(content.replace(b"survivor", b"survivos"))
        if status_of("restore", partial, "--setpoints", "--ledgers") == 0:
            yield "a damaged backup is restored"
        if [row["revision"] for row in self._rows(empty)] != [row["revision"] for row in empty]:
            yield "a damaged backup is restored in part"
        if status_of("restore", self.file, "--setpoints", "--ledgers") != 0:
            yield "a sound backup is not restored"
        rows = self._rows(later_than=self._rows())
        parameters = body_of(self.clients.ask(0, "/parameters"))["turbines"]
        self._restored = [row | flat(more) for row, more in zip(rows, parameters)]
        for gateway in (0, 1):
            yield from self._missing_from_ledgers(gateway)

    def _missing_from_ledgers(self, gateway):
        answers = [self.clients.ask(gateway, "/session", LOGIN)]
        for one in (self._kept, self._revoked):
            answers.append(self.clients.ask(gateway, "/session", token=one["token"]))
        if (statuses := [answer["status"] for answer in answers]) != [201, 200, 401]:
            yield f"a restored password, token and revoked token get {statuses}"
        if lost := self._entries - {entry["id"] for entry in read_trail(self.clients, gateway)}:
            yield f"gateway {gateway} lacks {len(lost)} entries from before the backup"

    def wrong_values(self, turbine):
        """What came back must have been in force at some moment while the backup was made."""
        number, values = turbine.number, ledger.possible_values(turbine)
        values = values[self._before[number]["revision"] : self._after[number]["revision"] + 1]
        for name in values[0]:
            allowed = set().union(*(one[name] for one in values))
            if (value := self._restored[number][name]) not in allowed:
                yield f"turbine {number} is restored with {name} {value}, not {allowed}"
