"""The faults: real signals, real files and real packet filters, one episode at a time."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import time

from evidence import CYCLE_S
from farm import send_signal, stat_fields, wait_until

RECOVERY_LIMIT_S = 8
LONG_S = 0.7
LATCHING_S = 2
SHORT_PAUSES_S = [0.025, 0.07, 0.3]
MELEE_BLOWS = 20


def nft(script):
    if not shutil.which("nft"):
        return False
    done = subprocess.run(["nft", "-f", "-"], input=script, text=True, capture_output=True)
    return done.returncode == 0


class Saboteur:
    def __init__(self, farm, clients, seed):
        self.farm, self.clients = farm, clients
        self.faults, self.findings, self.skipped = [], [], []
        self.kills = 0
        self._random = random.Random(seed)
        self._hottest = clients.by_heat[0]
        self._backups = {}
        for node in farm.replicas_on(*farm.hosts_of(self._hottest)):
            files = farm.data_folder(node).iterdir()
            self._backups[node] = {file: file.read_bytes() for file in files}

    def episodes(self):
        """Each kind once, in an order that the seed decides."""
        episodes = [
            lambda: self._kill("kill leaders", self._leaders()),
            lambda: self._pause("pause leaders", self._leaders(), 0.05),
            lambda: self._kill("kill a host", self._hosts(1)),
            lambda: self._pause("pause a host", self._hosts(1), LONG_S),
            lambda: self._cut("cut a host off", self._hosts(1), ["saddr", "daddr"]),
            lambda: self._cut("deafen a host", self._hosts(1), ["daddr"]),
            lambda: self._cut("mute a host", self._hosts(1), ["saddr"]),
            lambda: self._kill("roll a host's disks back", self._hosts(1), self._roll_back),
            lambda: self._kill("corrupt a host's disks", self._hosts(1), self._corrupt),
            self._empty_in_turn,
            self._melee,
            self.pause_briefly,
            lambda: self._pause("pause two hosts", self._hosts(2), LATCHING_S),
            lambda: self._kill("kill a whole unit", self._unit()),
            self._starve_under_a_late_plant,
            self._kill_the_plant_in_a_ride_through,
            lambda: self._kill("kill two hosts, one disk old", self._hosts(2), self._age_one),
            lambda: self._pause("pause the plant", [("plant", 0)], 0.1),
            lambda: self._kill("kill the plant", [("plant", 0)]),
            lambda: self._kill("kill a gateway", [("gateway", self._random.randrange(2))]),
            lambda: self._kill("kill both gateways", [("gateway", 0), ("gateway", 1)]),
            lambda: self._pause("pause a gateway", [("gateway", 1)], LONG_S),
        ]
        return self._random.sample(episodes, len(episodes))

    def _hosts(self, count):
        hosts = self._random.sample(self.farm.hosts_of(self._hottest), count)
        return self.farm.replicas_on(*hosts)

    def _unit(self):
        return [("turbine", self._hottest, seat) for seat in range(3)]

    def _everyone(self):
        return self.farm.replicas_on(*range(len(self.farm.plan["hosts"])))

    def _leaders(self):
        answers = (self.clients.read(f"/turbines/{n}") for n in self.clients.by_heat[:24])
        leaders = {
            answer["turbine"]: replica["replica"]
            for answer in filter(None, answers)
            for replica in answer["replicas"]
            if replica.get("role") == "leading"
        }
        return [("turbine", *leader) for leader in leaders.items()]

    @contextlib.contextmanager
    def _episode(self, name, nodes, kills=False):
        """Certainly in force from `held` to `released`, possibly from `begin` to `end`."""
        fault = {"name": name, "nodes": nodes, "kills": kills, "begin": time.monotonic()}
        yield fault
        fault["end"] = time.monotonic()
        self.faults.append(fault)
        if not wait_until(lambda: self._healed(fault), RECOVERY_LIMIT_S):
            self.findings.append(f"not all whole and commanded {RECOVERY_LIMIT_S} s after: {name}")
        fault["healed"] = time.monotonic()
        print(f"{fault['healed'] - fault['begin']:8.1f} s {name}", flush=True)

    def _healed(self, fault):
        """Restarts what has stopped. Believes only reports that were made after the fault."""
        time.sleep(0.05)
        asked = time.monotonic()
        status = self.clients.read("/status")
        if not status or not self.clients.read("/summary", 1):
            return False
        if not all(map(self._in_touch, (0, 1))):
            return False
        rows = status["turbines"]
        if stopped := [row["turbine"] for row in rows if row["condition"] == "stopped"]:
            self.clients.restart(stopped)
        if any(row["condition"] != "commanded" or row["whole_replicas"] < 3 for row in rows):
            return False
        if fault["name"] == "power cut":
            return True  # the gateways died too, so they hold no earlier report
        return all(
            self._whole_since(node, asked - fault["end"])
            for node in fault["nodes"]
            if node[0] == "turbine"
        )

    def _in_touch(self, gateway):
        answer = self.clients.read("/gateways", gateway) or {}
        current = answer.get("ledger") == "current"
        return current and all(other["in_touch"] for other in answer["gateways"])

    def _whole_since(self, node, elapsed_s):
        answer = self.clients.read(f"/turbines/{node[1]}")
        replica = answer["replicas"][node[2]] if answer else {}
        return replica.get("whole") and replica["age_ms"] + 30 < elapsed_s * 1000

    @contextlib.contextmanager
    def _paused(self, nodes):
        pids = self.farm.pids(nodes)
        try:
            send_signal(pids, signal.SIGSTOP)
            yield
        finally:
            send_signal(pids, signal.SIGCONT)

    def _pause(self, name, nodes, length_s):
        with self._episode(name, nodes) as fault, self._paused(nodes):
            self._hold(fault, length_s)

    def pause_briefly(self):
        """No stop may latch. With two hosts paused, a survivor can be a deputy."""
        for length_s in SHORT_PAUSES_S:
            self._pause(f"pause every host for {length_s} s", self._everyone(), length_s)
        self._pause("pause two hosts briefly", self._hosts(2), SHORT_PAUSES_S[1])

    def _starve_under_a_late_plant(self):
        """The plant sleeps for 7 ms in every 10. At one of two phases, every sample is late."""
        plant = self.farm.pids([("plant", 0)])
        for phase in (0, 0.5):
            with self._episode("starve a unit, plant late", [("plant", 0), *self._unit()]) as fault:
                fault["sleeps"] = []
                self._stutter(plant, phase, 3, fault["sleeps"])
                with self._paused(self._unit()):
                    self._stutter(plant, phase, 30, fault["sleeps"])

    @staticmethod
    def _stutter(pids, phase, cycles, sleeps):
        """Notes the pauses that lasted long enough to hide a whole cycle."""
        for _ in range(cycles):
            time.sleep((phase * CYCLE_S - time.monotonic()) % CYCLE_S)
            begin = time.monotonic()
            try:
                send_signal(pids, signal.SIGSTOP)
                time.sleep(0.7 * CYCLE_S)
            finally:
                send_signal(pids, signal.SIGCONT)
            if time.monotonic() - begin > 0.9 * CYCLE_S:
                sleeps.append((begin, time.monotonic()))

    def _kill_the_plant_in_a_ride_through(self):
        unit, plant = self._unit(), [("plant", 0)]
        with self._episode("kill the plant in a ride-through", plant + unit, kills=True):
            with self._paused(unit):
                time.sleep(SHORT_PAUSES_S[-1])
                self._slay(plant)
            self.farm.pids(plant)

    @staticmethod
    def _hold(fault, length_s):
        fault["held"] = time.monotonic()
        time.sleep(length_s)
        fault["released"] = time.monotonic()

    def _kill(self, name, nodes, tamper=None):
        """`tidal up` restarts the dead at once, so disks are changed while their owners freeze."""
        pids = self.farm.pids(nodes)
        with self._episode(name, nodes, kills=True) as fault:
            if tamper:
                self._freeze(pids)
                self._hold(fault, 0.2)
                tamper(nodes)
            self._slay(nodes)
            self.farm.pids(nodes)  # a kill ends when its victims are started again

    def _slay(self, nodes):
        pids = self.farm.pids(nodes)
        send_signal(pids, signal.SIGKILL)
        self.kills += len(pids)
        wait_until(lambda: all(stat_fields(pid)[0] in "XZ" for pid in pids), 1)

    @staticmethod
    def _freeze(pids):
        send_signal(pids, signal.SIGSTOP)
        wait_until(lambda: all(stat_fields(pid)[0] == "T" for pid in pids), 1)

    def _cut(self, name, nodes, directions, protocol="udp", length_s=LONG_S):
        """Each host of an array has a loopback address of its own; nothing else is filtered."""
        address = self.farm.udp_address(nodes[0])[0]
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

    def _empty(self, nodes):
        for node in nodes:
            for file in self.farm.data_folder(node).iterdir():
                file.unlink()

    def _roll_back(self, nodes):
        for node in nodes:
            for file, content in self._backups[node].items():
                file.write_bytes(content)

    def _age_one(self, nodes):
        self._roll_back({node[1]: node for node in nodes}.values())

    def _corrupt(self, nodes):
        """Cuts the file short, fills it with noise, or flips bits where it holds something."""
        for node in nodes:
            for file in self.farm.data_folder(node).iterdir():
                content = bytearray(file.read_bytes() or b"\0")
                used = [place for place, byte in enumerate(content[: 2**18]) if byte]
                for place in self._random.sample(used, min(len(used), self._random.randint(1, 3))):
                    content[place] ^= 1 << self._random.randrange(8)
                short = content[: self._random.randrange(len(content))]
                noise = self._random.randbytes(len(content))
                file.write_bytes(self._random.choice([content, content, short, noise]))

    def _empty_in_turn(self):
        """If `whole` ever came before the disk was written, this would erase the setpoints."""
        for host in self.farm.hosts_of(self._hottest):
            self._kill("empty a host's disks", self.farm.replicas_on(host), self._empty)

    def _melee(self):
        """Quick, overlapping kills and pauses in the busiest unit. Only one disk is ever harmed."""
        nodes = self._unit()
        unlucky = self._random.choice(nodes)
        with self._episode("melee", nodes, kills=True):
            for _ in range(MELEE_BLOWS):
                victims = self._random.sample(nodes, self._random.choice([1, 1, 2, 2, 3]))
                pids = self.farm.pids(victims)
                self._freeze(pids)
                time.sleep(self._random.uniform(0, 0.025))
                doomed = [node for node in victims if self._random.random() < 0.25]
                if unlucky in doomed:
                    self._random.choice([self._empty, self._roll_back])([unlucky])
                self._slay(doomed)
                send_signal(pids, signal.SIGCONT)
                time.sleep(self._random.expovariate(1 / 0.08))
                row = self.clients.read(f"/turbines/{self._hottest}") or {}
                if row.get("condition") == "stopped" and row["whole_replicas"] == 3:
                    self.clients.restart([self._hottest])

    def cut_power(self, horizon):
        """Everything dies at once, under load, and one host comes back with empty disks."""
        with self._episode("power cut", self._everyone(), kills=True):
            self.farm.cut_power()
            self._empty(self._hosts(1))
            time.sleep(1)
            self.farm.start("--modbus-writes-as", "scada", horizon=horizon)

    def roll_back_a_whole_unit(self):
        """No disk has the saved setpoints any more. The unit must say so, and not run."""
        nodes = self._unit()
        pids = self.farm.pids(nodes)
        begin = time.monotonic()
        self._freeze(pids)
        self._roll_back(nodes)
        self._slay(nodes)

        def held():
            answer = self.clients.read(f"/turbines/{self._hottest}") or {}
            return answer.get("hold", {}).get("reason") == "setpoints_lost"

        if not wait_until(held, RECOVERY_LIMIT_S):
            self.findings.append("a unit whose three disks were rolled back shows no hold")
        self.clients.restart([self._hottest])
        time.sleep(0.5)
        times = dict.fromkeys(["end", "healed"], time.monotonic() + RECOVERY_LIMIT_S)
        fault = {"name": "roll a unit back", "nodes": nodes, "kills": True, "begin": begin}
        self.faults.append(fault | times)
