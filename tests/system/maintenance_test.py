#!/usr/bin/env python3
"""Builds a site as docs/operations.md says, and maintains it under load: upgrades, new keys, a new
host and a restore. Then it tests access to the site. Exits 1 on a finding."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import access
from harness import load
from harness.audit import OFF_LOOPBACK, enter_own_network, flag_parser, run_audit
from harness.client import PASSWORD, Client, body_of, final_gateway_state, read_trail
from harness.faults import RECOVERY_LIMIT_S, FaultInjector
from harness.launcher import (
    GATEWAYS,
    PLANT,
    START_LIMIT_S,
    Site,
    copy_as_another_build,
    eventually,
    version_of,
    wait_until,
)
from harness.stalls import StallDetector
from judge import forgeries, gateways, maintenance, verdict
from judge.history import flat
from judge.setpoints import REPORT_CYCLES

TIME_TO_JOIN_S = 1  # a replica that is admitted needs a tenth of this
LOGIN = {"name": "survivor", "password": PASSWORD}


class Engineer(FaultInjector):
    """Follows the manual, while things go wrong."""

    def __init__(self, array, client, seed):
        super().__init__(array, client, seed)
        self.halts_for_stops = []  # each as (when the last host's turn began, when it halted)
        self._old_keyrings = {
            one: (array.home(one) / "keyring").read_bytes() for one in array.hosts
        }
        self._other_law = array.tidal.parent / "own_law/tidal"
        if not self._other_law.exists():
            self.skipped.append(f"incompatible builds: there is no {self._other_law}")

    def _hosts_shown(self):
        return self.client.get("/hosts", 1)["hosts"]

    def _restart(self, machine, tidal):
        """Records the fault, and leaves it to `tidal upgrade` to wait until the machine is back."""
        if machine[0] == "host":
            leading = self._hosts_shown()[machine[1]]["leading"]
            self._expect(not leading, f"{machine} is restarted as a leader")
        fault = {"name": "upgrade", "nodes": self.array.nodes_of(machine), "kills": True}
        fault["begin"] = time.monotonic()
        self._expect(self.array.terminate(machine) == [0], f"{machine} fails on SIGTERM")
        self.array.launch(machine, tidal)
        self.faults.append(fault | dict.fromkeys(["end", "healed"], time.monotonic()))

    def _upgrade(self, tidal, fails_at=None):
        """Returns the exit status, and the machines that were to be restarted. `tidal upgrade` must
        halt if a turbine stops, and is then run again. That stop is judged like any other."""
        asked, turns, has_halted = [], [time.monotonic()], False

        def restart(machine):
            asked.append(machine)
            if machine != fails_at:
                self._restart(machine, tidal)
            return int(machine == fails_at)

        with self.array.upgrade(tidal, restart) as (process, lines):
            for line in lines:
                if line.startswith("upgraded"):
                    turns.append(time.monotonic())
                elif has_halted := "a turbine has stopped meanwhile" in line:
                    self.halts_for_stops.append((turns[-2], time.monotonic()))
                    break
        if not has_halted or process.returncode != 1:
            return process.returncode, asked
        status, rest = self._upgrade(tidal, fails_at)
        return status, asked + rest

    def upgrade(self):
        """The upgrade fails at the second host, and is run again. The rollback also ends at that
        host, so that all later steps meet a site with two builds."""
        array, newer = self.array, copy_as_another_build(
            self.array.tidal, self.array.folder / "newer"
        )
        first, second, *rest = array.hosts
        runs = [  # the build, where its restart fails, what it does, and the two hosts' builds then
            (self._other_law, first, (1, []), [array.tidal, array.tidal]),
            (newer, second, (1, [first, second]), [newer, array.tidal]),
            (newer, None, (0, [second, *rest, *GATEWAYS]), [newer, newer]),
            (array.tidal, second, (1, [first, second]), [array.tidal, newer]),
        ]
        with self._planned_work("upgrade and roll back"):
            for tidal, fails_at, expected, builds in (run for run in runs if run[0].exists()):
                outcome = self._upgrade(tidal, fails_at)
                self._expect(outcome == expected, f"{tidal} upgrades with {outcome}")
                hosts = self._hosts_shown()
                drained = [("host", host["host"]) for host in hosts if host["drained"]]
                self._expect(drained == [second] * (fails_at == second), f"drained: {drained}")
                for host, build in zip(hosts, builds):
                    self._expect(
                        host["builds"] == [version_of(build)["name"]], f"{host} is not of {build}"
                    )
            self._expect(array.exit_status_of("undrain", second[1]) == 0, "an undrain fails")

    def _next_keyrings(self):
        self._expect(self.array.exit_status_of("keys", "rotate") == 0, "`tidal keys rotate` fails")
        folders = {
            one: self.array.site / "machines" / at for one, at in self.array.addresses.items()
        }
        return {one: (folder / "keyring").read_bytes() for one, folder in folders.items()}

    def rotate_keys(self):
        """Half of the machines take each step first. Then a host's controllers are killed."""
        array, (host, other) = self.array, self.array.hosts[:2]
        steps = [self._next_keyrings() for _ in range(3)]
        for what, keyring in {
            "is damaged": steps[0][host][:-1] + bytes([steps[0][host][-1] ^ 1]),
            "is another machine's": steps[0][other],
            "skips a step": steps[1][host],
        }.items():
            self._expect(not array.reload(host, keyring), f"a keyring that {what} is taken")
        self._expect(array.reload(host, steps[0][host]), "a sound keyring is refused")
        self._expect(
            not array.reload(host, steps[1][host]), "a host sends with a key that none has"
        )
        for number, keyrings in enumerate(steps, 1):
            nodes = [node for machine in keyrings for node in array.nodes_of(machine)]
            pids, machines = array.pids(nodes), self._random.sample(list(keyrings), len(keyrings))
            with self._planned_work(f"step {number} to new keys"):
                for half in (machines[::2], machines[1::2]):
                    with ThreadPoolExecutor(len(half)) as pool:
                        taken = pool.map(array.reload, half, map(keyrings.get, half))
                    self._expect(all(taken), f"one of {half} refuses step {number}")
            self._expect(array.pids(nodes) == pids, f"step {number} restarts a process")
            self._kill(f"kill a host after step {number}", self._hosts(1))

    def _stays_out(self, host, tidal):
        self.array.launch(host, tidal)
        return not wait_until(lambda: self._hosts_shown()[host[1]]["whole"], TIME_TO_JOIN_S)

    def replace_a_host(self):
        """Before the new machine comes, the old one returns with another law, and then with old
        keys."""
        array, host = self.array, ("host", self.array.hosts_of(self._busiest)[0])
        nodes, keyring = array.nodes_of(host), array.home(host) / "keyring"
        with self._episode("replace a dead host", nodes, kills=True) as fault:
            self._kill_machines(fault, host)
            self._expect(
                array.exit_status_of("drain", host[1]) == 0, "a dead host cannot be drained"
            )
            wait_until(lambda: not self._hosts_shown()[host[1]]["whole"], RECOVERY_LIMIT_S)
            if self._other_law.exists():
                self._expect(self._stays_out(host, self._other_law), "another law is admitted")
                array.terminate(host)
            keyring.write_bytes(self._old_keyrings[host])
            self._expect(self._stays_out(host, array.tidal), "a key that was rotated away works")
            wait_until(lambda: array.services[host].poll() is not None, START_LIMIT_S)
            refused = array.terminate(host) == [1] and "keys differ" in array.log(host)
            self._expect(refused, "a machine with old keys does not say so and exit with 1")
            array.replace_machine(host)
            array.launch(host)
            for verb in ("wait", "undrain"):
                self._expect(
                    array.exit_status_of(verb, host[1]) == 0, f"{verb} fails for a new machine"
                )


class Backup:
    """Is made under load, and restored after every host and gateway has lost its disk."""

    def __init__(self, array, client):
        self.array, self.client, self.file = array, client, array.folder / "backup"
        self._post("/accounts", LOGIN | {"role": "operator"})
        self._kept, self._revoked = (self._post("/tokens", {"name": name}) for name in "ab")
        client.ask(0, f"/tokens/{self._revoked['id']}", method="DELETE")
        self._entries = {entry["id"] for entry in read_trail(client, 0)}
        self._before = self._rows()
        eventually(lambda: array.exit_status_of("backup", self.file) == 0, "a backup")
        self._after = self._rows(later_than=self._rows())

    def _post(self, path, body):
        return body_of(self.client.ask(0, path, body))

    def _rows(self, later_than=()):
        """The status of each turbine, once all have setpoints and a report after those given."""

        def complete():
            rows = body_of(self.client.ask(0, "/status")).get("turbines", [{}])
            pairs = zip(rows, later_than)
            newer = all(row.get("cycle", 0) > old["cycle"] + REPORT_CYCLES for row, old in pairs)
            return newer and all("revision" in row for row in rows) and rows

        return eventually(complete, "every turbine's setpoints")

    def lose_every_disk(self):
        """The turbines keep their disks, so they know that setpoints are missing."""
        for machine in [*self.array.hosts, *GATEWAYS]:
            shutil.rmtree(self.array.home(machine) / "data")
            self.array.deploy(machine)
            self.array.launch(machine)
        self.array.launch(PLANT)

    def _force_cold_starts(self):
        def hold_of(turbine):
            return body_of(self.client.ask(0, f"/turbines/{turbine}")).get("hold")

        for turbine in (row["turbine"] for row in self._before if row["revision"]):
            hold = eventually(lambda: hold_of(turbine), "a unit without setpoints to be held")
            body = {name: hold[name] for name in ("formation", "revision")}
            self._post(f"/turbines/{turbine}/reform", body)

    def restore(self):
        content, exit_status_of = self.file.read_bytes(), self.array.exit_status_of
        if self.file.stat().st_mode & 0o077:
            yield "others may read the backup"
        if any(it.encode() in content for it in (PASSWORD, self._kept["token"])):
            yield "the backup holds a password or a token in the clear"
        partial = self.file.with_name("backup.partial")
        eventually(
            lambda: exit_status_of("backup", self.file) == 1 and partial.exists(), "a .partial"
        )
        if self.file.read_bytes() != content:
            yield "a backup of units without setpoints replaced a good one"
        self._force_cold_starts()
        empty = self._rows()
        partial.write_bytes(content.replace(b"survivor", b"survivos"))
        if exit_status_of("restore", partial, "--setpoints", "--ledgers") == 0:
            yield "a damaged backup is restored"
        if [row["revision"] for row in self._rows(empty)] != [row["revision"] for row in empty]:
            yield "a damaged backup is restored in part"
        if exit_status_of("restore", self.file, "--setpoints", "--ledgers") != 0:
            yield "a sound backup is not restored"
        rows = self._rows(later_than=self._rows())
        parameters = body_of(self.client.ask(0, "/parameters"))["turbines"]
        self._restored = [row | flat(more) for row, more in zip(rows, parameters)]
        for gateway in (0, 1):
            yield from self._missing_from_ledgers(gateway)

    def _missing_from_ledgers(self, gateway):
        answers = [self.client.ask(gateway, "/session", LOGIN)]
        for one in (self._kept, self._revoked):
            answers.append(self.client.ask(gateway, "/session", token=one["token"]))
        if (statuses := [answer["status"] for answer in answers]) != [201, 200, 401]:
            yield f"a restored password, token and revoked token get {statuses}"
        if lost := self._entries - {entry["id"] for entry in read_trail(self.client, gateway)}:
            yield f"gateway {gateway} lacks {len(lost)} entries from before the backup"

    def record(self):
        return {"before": self._before, "after": self._after, "restored": self._restored}


def maintain(array, client, seed):
    """Returns the record, and the backup that was made on the way."""
    client.wait_for_service()
    engineer = Engineer(array, client, seed)
    kinds = load.Operators, load.AccountClients, load.Editors, load.FeedReaders
    processes = [kind(array, seed) for kind in kinds]
    engineer.upgrade()
    with ThreadPoolExecutor() as pool:
        backup = pool.submit(Backup, array, client)
        engineer.rotate_keys()
        console_findings = pool.submit(list, access.use_the_console(client, engineer.skipped))
        engineer.replace_a_host()
        record = load.finish(processes, client)
    record |= final_gateway_state(client, record["credentials"])
    engineer.findings += console_findings.result()
    record |= engineer.record() | {"halts_for_stops": engineer.halts_for_stops}
    return record, backup.result()


def restore_and_test_access(array, backup, isolated, skipped):
    client = Client(array, 0)
    array.move_gateways(OFF_LOOPBACK * isolated)
    backup.lose_every_disk()
    no_faketime = not access.FAKETIME and "libfaketime is not installed"
    for name, trial, lack in [
        ("restore", backup.restore(), None),
        ("secrets", access.only_its_own_secrets(array), None),
        ("TLS", access.only_tls(array), not isolated and "no network namespace"),
        ("expiry", access.credentials_expire(array, client), no_faketime),
        ("site token", access.a_new_site_token_ends_the_old(array, client), None),
    ]:
        if lack:
            skipped.append(f"{name}: {lack}")
        else:
            begin = time.monotonic()
            yield from (f"{name}: {finding}" for finding in trial)
            print(f"{time.monotonic() - begin:8.1f} s {name}", flush=True)


def record_run(flags, folder):
    isolated = flags.has_own_network
    array = Site(flags.tidal, folder, flags.turbines, max(4, flags.turbines // 10))
    array.allow_modbus_writes()
    detector = StallDetector()
    try:
        array.start()
        record, backup = maintain(array, Client(array, flags.seed), flags.seed)
        array.stop()
        array.gather_records()
        record["findings"] += restore_and_test_access(array, backup, isolated, record["skipped"])
    finally:
        array.stop()
        stalls = detector.finish()
    return (
        record | stalls | {"turbines": array.turbines, "horizons": [0], "backup": backup.record()}
    )


def judge(tidal, folder, record):
    turbine_checks = [
        maintenance.planned_work_costs_no_cycle,
        maintenance.restarts_follow_drains,
        partial(maintenance.restored_values_were_in_force, backup=record["backup"]),
        forgeries.unnoticed_in_upgrade,
    ]
    record_checks = [
        *forgeries.checks_of(forgeries.GATEWAYS),
        partial(maintenance.upgrade_halts_only_for_stops, boot=folder / "boot-1"),
    ]
    figures = gateways.figures(record)
    return verdict.judge_audit(
        tidal, folder, record, lambda _: turbine_checks, record_checks, figures
    )


if __name__ == "__main__":
    parser = flag_parser(__doc__)
    parser.add_argument("--turbines", type=int, default=6)
    parser.set_defaults(has_own_network=enter_own_network())
    run_audit(parser.parse_args(), record_run, judge)
