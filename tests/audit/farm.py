"""A running `tidal up`, seen as an outsider sees it: processes, folders and addresses."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

START_LIMIT_S = 20


def wait_until(condition, limit_s):
    deadline = time.monotonic() + limit_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.01)
    return True


def send_signal(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def stat_fields(pid):
    """What follows the name in /proc/PID/stat: the state, the parent and so on."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return ["X", "0"]


def node_of(pid):
    with contextlib.suppress(OSError):
        match Path(f"/proc/{pid}/cmdline").read_text(errors="replace").replace("\0", " ").split():
            case [*_, "turbine", turbine, "seat", seat, "host", _] if (turbine + seat).isdigit():
                return "turbine", int(turbine), int(seat)
            case [*_, "gateway" | "plant" as kind, index] if index.isdigit():
                return kind, int(index)
    return None


def host_of(pid):
    """A controller's title ends with it. Two hosts may run a process for one seat."""
    return int(Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " ").split()[-1])


class Farm:
    """A node is ("turbine", turbine, seat), ("gateway", n) or ("plant", n)."""

    def __init__(self, tidal, folder, turbines, hosts):
        self.tidal, self.folder, self.turbines = tidal, folder, turbines
        self.run = folder / "run"
        self.size = ["--turbines", str(turbines), "--hosts", str(hosts)]
        self.plan = json.loads(subprocess.check_output([tidal, "plan", *self.size, "--json"]))
        self.horizons = []  # one for each life
        self.process = None
        self.access = None
        self._pids = {}

    def start(self, *options, horizon=0):
        """Returns once access.json is this life's."""
        access = self.run / "access.json"
        old = access.read_text() if access.exists() else None
        self._pids = {}
        self.horizons.append(horizon)
        options += ("--horizon-cycles", str(horizon)) if horizon else ()
        with open(self.folder / "up.log", "a") as log:
            self.process = subprocess.Popen(
                [self.tidal, "up", *self.size, "--dir", self.run, *options], stdout=log, stderr=log
            )

        def written():
            with contextlib.suppress(FileNotFoundError):
                return access.read_text() != old

        if not wait_until(written, START_LIMIT_S):
            raise RuntimeError(f"no new access.json within {START_LIMIT_S} s; see up.log")
        self.access = json.loads(access.read_text())
        self._find_children()

    def stop(self):
        self.process.terminate()
        status = self.process.wait(START_LIMIT_S)
        self._keep_records()
        return status

    def cut_power(self):
        plants = [node for node in self._pids if node[0] == "plant"]
        pids = self.pids(plants + [node for node in self._pids if node not in plants])
        send_signal([self.process.pid, *pids], signal.SIGKILL)
        self.process.wait()
        wait_until(lambda: all(stat_fields(pid)[0] in "XZ" for pid in pids), START_LIMIT_S)
        self._keep_records()

    def _keep_records(self):
        life = self.folder / f"life-{len(self.horizons)}"
        shutil.copytree(self.run / "records", life / "records")
        shutil.copy(self.run / "run.json", life)

    def _parents(self):
        return [self.process.pid]

    def _is_child(self, pid):
        state, parent = stat_fields(pid)[:2]
        return state not in "XZ" and int(parent) in self._parents()

    def _find_children(self):
        known = set(self._pids.values())
        for pid in (int(name) for name in os.listdir("/proc") if name.isdigit()):
            if pid in known or not self._is_child(pid):
                continue
            if node := node_of(pid):
                self._pids[node] = pid

    def pids(self, nodes):
        """Waits for any node that is between two lives."""

        def all_running():
            if all(self._is_child(self._pids.get(node, 0)) for node in nodes):
                return True
            self._find_children()
            return False

        if not wait_until(all_running, START_LIMIT_S):
            raise RuntimeError("a process that died was not started again")
        return [self._pids[node] for node in nodes]

    def hosts_of(self, turbine):
        return self.plan["units"][turbine]["hosts"]

    def replicas_on(self, *hosts):
        units = self.plan["units"]
        return [
            ("turbine", unit["turbine"], seat)
            for unit in units
            for seat, host in enumerate(unit["hosts"])
            if host in hosts
        ]

    def data_folder(self, node):
        if node[0] == "gateway":
            return self.run / "data" / f"gateway-{node[1]}"
        return self.run / "data" / f"turbine-{node[1]}-seat-{node[2]}"

    def udp_address(self, node):
        sockets = set()
        for descriptor in Path(f"/proc/{self.pids([node])[0]}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):  # a gateway's come and go
                sockets.add(os.readlink(descriptor))
        for fields in map(str.split, Path("/proc/net/udp").read_text().splitlines()[1:]):
            if f"socket:[{fields[9]}]" in sockets:
                address, port = fields[1].split(":")
                return ".".join(map(str, reversed(bytes.fromhex(address)))), int(port, 16)
        raise RuntimeError(f"{node} has no UDP socket")
