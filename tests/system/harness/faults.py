"""Injects faults with real signals, real files and real packet filters, one episode at a time.

Each episode goes on record, and ends only when the array has recovered from it. The tests derive
from `FaultInjector`, and choose the episodes.
"""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import time

from harness.launcher import paused, send_signal, stat_fields, wait_until, wait_until_dead

RECOVERY_LIMIT_S = 8
GIVE_UP_S = 120
LONG_S = 0.7


def nft(script):
    if not shutil.which("nft"):
        return False
    done = subprocess.run(["nft", "-f", "-"], input=script, text=True, capture_output=True)
    return done.returncode == 0


def play(episodes):
    for episode in episodes:
        episode()
        time.sleep(0.2)


class FaultInjector:
    def __init__(self, array, client, seed):
        self.array, self.client = array, client
        self.faults, self.findings, self.skipped = [], [], []
        self.planned = []  # spans of planned work, during which no cycle may be missed
        self.kills = 0
        self._random = random.Random(seed)
        self._busiest = client.by_load[0]
        self._backups = {}

    def record(self):
        names = "faults", "findings", "skipped", "planned", "kills"
        return {name: getattr(self, name) for name in names} | {"busiest": self._busiest}

    def _expect(self, holds, finding):
        if not holds:
            self.findings.append(finding)

    @contextlib.contextmanager
    def _planned_work(self, name):
        begin = time.monotonic()
        yield
        self.planned.append({"name": name, "begin": begin, "end": time.monotonic()})
        print(f"{time.monotonic() - begin:8.1f} s {name}", flush=True)

    def _hosts(self, count):
        """The replicas on `count` of the busiest turbine's hosts."""
        hosts = self._random.sample(self.array.hosts_of(self._busiest), count)
        return self.array.replicas_on(*hosts)

    @contextlib.contextmanager
    def _episode(self, name, nodes, kills=False):
        """The fault is certainly in force from `held` to `released`, and possibly from `begin` to
        `end`. By `healed` the array has recovered."""
        fault = {"name": name, "nodes": nodes, "kills": kills, "begin": time.monotonic()}
        yield fault
        fault["end"] = time.monotonic()
        self.faults.append(fault)
        if not wait_until(lambda: self._healed(fault), RECOVERY_LIMIT_S):
            self.findings.append(
                f"not all reintegrated and commanded {RECOVERY_LIMIT_S} s after: {name}"
            )
            # The next fault might take the only copy of something, which no promise covers.
            if not wait_until(lambda: self._healed(fault), GIVE_UP_S):
                raise TimeoutError(f"no recovery from: {name}; found so far: {self.findings}")
        fault["healed"] = time.monotonic()
        print(f"{fault['healed'] - fault['begin']:8.1f} s {name}", flush=True)

    def _healed(self, fault):
        """Restarts the turbines that have stopped. Only reports from after the fault count."""
        time.sleep(0.05)
        asked = time.monotonic()
        status = self.client.read("/status")
        if not status or not self.client.read("/summary", 1):
            return False
        if not all(map(self._gateway_is_ready, (0, 1))):
            return False
        rows = status["turbines"]
        if stopped := [row["turbine"] for row in rows if row["condition"] == "stopped"]:
            self.client.restart(stopped)
        if any(row["condition"] != "commanded" or row["whole_replicas"] < 3 for row in rows):
            return False
        if fault["name"] == "power cut":
            return True  # the gateways died too, so they hold no earlier report
        return all(
            self._reintegrated_since(node, asked - fault["end"])
            for node in fault["nodes"]
            if node[0] == "turbine"
        )

    def _gateway_is_ready(self, gateway):
        answer = self.client.read("/gateways", gateway) or {}
        current = answer.get("ledger") == "current"
        return current and all(other["in_touch"] for other in answer["gateways"])

    def _reintegrated_since(self, node, elapsed_s):
        answer = self.client.read(f"/turbines/{node[1]}")
        replica = answer["replicas"][node[2]] if answer else {}
        return replica.get("whole") and replica["age_ms"] + 30 < elapsed_s * 1000

    def _paused(self, nodes):
        return paused(self.array.pids(nodes))

    def _pause(self, name, nodes, length_s):
        with self._episode(name, nodes) as fault, self._paused(nodes):
            self._hold(fault, length_s)

    @staticmethod
    def _hold(fault, length_s):
        fault["held"] = time.monotonic()
        time.sleep(length_s)
        fault["released"] = time.monotonic()

    def _kill(self, name, nodes, damage=None):
        """`tidal up` restarts a dead node at once, so a disk is damaged while its node is
        frozen."""
        pids = self.array.pids(nodes)
        with self._episode(name, nodes, kills=True) as fault:
            if damage:
                self._freeze(pids)
                self._hold(fault, 0.2)
                damage(nodes)
            self._sigkill(nodes)
            self.array.pids(nodes)  # a kill ends when its victims are started again

    def _kill_machines(self, fault, *machines):
        """Their last records die with them, so the judge must know when that was."""
        self.array.kill(*machines)
        fault["dead"] = time.monotonic()

    def _sigkill(self, nodes):
        pids = self.array.pids(nodes)
        send_signal(pids, signal.SIGKILL)
        self.kills += len(pids)
        wait_until_dead(pids, 1)

    @staticmethod
    def _freeze(pids):
        send_signal(pids, signal.SIGSTOP)
        wait_until(lambda: all(stat_fields(pid)[0] == "T" for pid in pids), 1)

    def _cut(self, name, nodes, directions, protocol="udp", length_s=LONG_S):
        """Filters only the first node's host, which has a loopback address of its own."""
        address = self.array.udp_address(nodes[0])[0]
        table = f"ip tidal_audit_{os.getpid()}"
        rules = "".join(f"ip {way} {address} ip protocol {protocol} drop\n" for way in directions)
        chain = f"chain cut {{\ntype filter hook input priority 0\n{rules}}}"
        if not nft(f"add table {table}\ndelete table {table}\n"):
            self.skipped.append(f"{name}: no right to use nftables")
            return
        with self._episode(name, nodes) as fault:
            try:
                if not nft(f"table {table} {{\n{chain}\n}}\n"):
                    raise RuntimeError("nftables refused the cut")
                self._hold(fault, length_s)
            finally:
                nft(f"delete table {table}\n")

    def _back_up_disk(self, node):
        files = self.array.data_folder(node).iterdir()
        self._backups[node] = {file: file.read_bytes() for file in files}

    def _empty(self, nodes):
        for node in nodes:
            for file in self.array.data_folder(node).iterdir():
                file.unlink()

    def _roll_back(self, nodes):
        for node in nodes:
            for file, content in self._backups[node].items():
                file.write_bytes(content)

    def _roll_back_one(self, nodes):
        """Rolls back one disk of each unit."""
        self._roll_back({node[1]: node for node in nodes}.values())

    def _corrupt(self, nodes):
        """Cuts each file short, fills it with noise, or flips bits in bytes that are not zero."""
        for node in nodes:
            for file in self.array.data_folder(node).iterdir():
                content = bytearray(file.read_bytes() or b"\0")
                used = [place for place, byte in enumerate(content[: 2**18]) if byte]
                for place in self._random.sample(used, min(len(used), self._random.randint(1, 3))):
                    content[place] ^= 1 << self._random.randrange(8)
                short = content[: self._random.randrange(len(content))]
                noise = self._random.randbytes(len(content))
                file.write_bytes(self._random.choice([content, content, short, noise]))
