"""Faults of the gateways, most with a host's at the same moment, and an engineer's chores."""

import contextlib
import shutil
import signal
import sqlite3
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from clients import PATIENCE_S
from farm import send_signal, wait_until
from faults import RECOVERY_LIMIT_S, Saboteur

OUT_OF_TOUCH_S = 2.6  # longer than a gateway waits for another
RACES = 4
HOST_ALARMS = {"host_lost", "zone_lost", "replica_down", "clock_unsure", "disk_failing"}


class GatewaySaboteur(Saboteur):
    def gateway_episodes(self):
        one, other = self._random.sample([("gateway", 0), ("gateway", 1)], 2)
        both = [one, other]
        for gateway in both:
            self._copy_disk(gateway)
        episodes = [
            lambda: self._pause("pause a gateway for long", [one], OUT_OF_TOUCH_S),
            lambda: self._cut(
                "part the gateways", [one], ["saddr", "daddr"], "tcp", OUT_OF_TOUCH_S
            ),
            lambda: self._cut("deafen gateway 0", [("gateway", 0)], ["daddr"], "udp", 1.2),
            lambda: self._with_a_host("roll back", one, self._roll_back),
            lambda: self._with_a_host("corrupt", other, self._corrupt),
            lambda: self._empty_each_with_a_host(both),
            lambda: self._kill("flip bits in a gateway's rows", [one], self._rot),
            lambda: self._kill("kill both, one disk empty", both, lambda _: self._empty([other])),
            lambda: self._start_alone(one, other),
            self._race_drains,
        ]
        return [self._lose_a_host, *self._random.sample(episodes, len(episodes))]

    def _copy_disk(self, node):
        pids = self.farm.pids([node])
        self._freeze(pids)
        files = self.farm.data_folder(node).iterdir()
        self._backups[node] = {file: file.read_bytes() for file in files}
        send_signal(pids, signal.SIGCONT)

    def _with_a_host(self, harm, gateway, tamper):
        self._kill(f"{harm} a gateway and a host", [gateway, *self._hosts(1)], tamper)

    def _empty_each_with_a_host(self, gateways):
        for gateway in gateways:
            self._with_a_host("empty", gateway, self._empty)

    def _rot(self, nodes):
        """Alters names inside the rows, and leaves a file that SQLite itself finds sound."""
        for name in ("accounts.db", "audit.db"):
            folder, scratch = self.farm.data_folder(nodes[0]), self.farm.folder / "scratch"
            shutil.copytree(folder, scratch)
            with contextlib.closing(sqlite3.connect(scratch / name)) as database:
                database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            content = (scratch / name).read_bytes()
            shutil.rmtree(scratch)
            for file in folder.glob(f"{name}*"):
                file.unlink()
            for word, flipped in (
                (b"viewer", b"viewes"),
                (b"revoke", b"revokd"),
                (b"clerk", b"clerj"),
            ):
                content = content.replace(word, flipped)
            (folder / name).write_bytes(content)

    def _start_alone(self, one, other):
        """One comes back with a disk from before some revocations, and nobody to ask."""
        pids = self.farm.pids([one, other])
        with self._episode("start a gateway alone, its disk old", [one, other], kills=True):
            try:
                self._freeze(pids)
                self._roll_back([one])
                self._slay([one])
                time.sleep(OUT_OF_TOUCH_S)
            finally:
                send_signal(pids, signal.SIGCONT)

    def _alarms(self, gateway):
        answer = self.clients.read("/alarms?show=all&limit=1000", gateway) or {"alarms": []}
        return {one["id"]: one for one in answer["alarms"] if one["kind"] in HOST_ALARMS}

    def _lose_a_host(self):
        """One that has not failed before, since a flapping host keeps its alarm."""
        hosts = set(range(len(self.farm.plan["hosts"]))) - set(self.farm.hosts_of(self._hottest))
        host = self._random.choice(sorted(hosts))
        nodes = self.farm.replicas_on(host)
        pids, old = self.farm.pids(nodes), self._alarms(0) | self._alarms(1)

        def news(gateway):
            alarms = self._alarms(gateway).items()
            return {name: alarm for name, alarm in alarms if name not in old or alarm["active"]}

        def raised(gateway):
            return any(alarm["hosts"] == [host] for alarm in news(gateway).values())

        with self._episode("lose a host for long", nodes) as fault:
            try:
                send_signal(pids, signal.SIGSTOP)
                self._hold(fault, 4)  # until a replica by itself would have its alarm
                wait_until(lambda: raised(0) and raised(1), RECOVERY_LIMIT_S)
                self._expect_refusal(self._neighbour(host), f"host {host} is down")
            finally:
                send_signal(pids, signal.SIGCONT)
        alarms = news(0) | news(1)
        new = [name for name in alarms if name not in old]
        if len(new) > 1 or not (raised(0) and raised(1)):
            self.findings.append(f"the loss of host {host} raised {new or 'no alarm'}")

    def _neighbour(self, host):
        hosts = self.farm.hosts_of(self.farm.replicas_on(host)[0][1])
        return next(other for other in hosts if other != host)

    def _drain(self, host, gateway=0, verb="drain"):
        answer = self.clients.ask(gateway, f"/hosts/{host}/{verb}", b"", wait_s=PATIENCE_S)
        return answer["status"] == 200

    def _undrain(self, host):
        if not wait_until(lambda: self._drain(host, verb="undrain"), RECOVERY_LIMIT_S):
            self.findings.append(f"host {host} cannot be undrained")

    def _expect_refusal(self, host, reason):
        if self._drain(host, 1):
            self.findings.append(f"host {host} was drained, although {reason}")
            self._undrain(host)

    def _race_drains(self):
        hosts = self._random.sample(self.farm.hosts_of(self._hottest), 2)
        for _ in range(RACES):
            with ThreadPoolExecutor() as pool:
                if all(list(pool.map(self._drain, hosts, (0, 1)))):
                    self.findings.append(f"hosts {hosts} share a unit, and both were drained")
            for host in hosts:
                self._undrain(host)
        if not wait_until(lambda: self._drain(hosts[0]), RECOVERY_LIMIT_S):
            self.findings.append(f"host {hosts[0]} of a whole array cannot be drained")
        nodes = self.farm.replicas_on(hosts[0])
        self._kill("empty a drained host", [*nodes, ("gateway", 1)], lambda _: self._empty(nodes))
        self._expect_refusal(hosts[1], f"host {hosts[0]} was drained before its restart")
        self._undrain(hosts[0])

    def _tidal(self, *words):
        command = [self.farm.tidal, *words, "--dir", self.farm.run]
        return subprocess.run(command, capture_output=True).returncode

    def back_up(self):
        if not wait_until(lambda: self._tidal("backup", self.farm.folder / "backup") == 0, 8):
            self.findings.append("no backup can be made")

    def restore(self):
        """It must bring back nothing that was revoked since, which the clerks would notice."""
        backup, cut = self.farm.folder / "backup", self.farm.folder / "backup-cut-short"
        cut.write_bytes(backup.read_bytes()[:-20])
        if self._tidal("restore", cut, "--setpoints", "--ledgers") == 0:
            self.findings.append("a backup that was cut short is restored")
        if self._tidal("restore", backup, "--ledgers") != 0:
            self.findings.append("a sound backup is not restored")
