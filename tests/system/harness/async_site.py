"""The launcher's `Site` for tests that run their load and their faults in one asyncio loop, with
the means to break it and a record of every call.

It must run as the first process of its own namespaces: see `audit.enter_own_network`.
"""

import asyncio
import contextlib
import itertools
import json
import os
import resource
import shutil
import signal
import subprocess
from pathlib import Path
from time import monotonic as now

from harness.client import PATIENCE_S, is_plain_order
from harness.controls import Controls
from harness.disk import Disk
from harness.faults import nft
from harness.launcher import MODBUS_PORT, PLANT, Site, node_of, send_signal, stat_fields

LINK_PORT = 19000
SUBNETS = "127.198", "127.199"  # of a site with two networks
# A power cut spares the judge's evidence, and the plant's meters, which stand for hardware.
SPARED = "records", "run.json", "plant-*/meters"


class CannotSetUp(Exception):
    pass


async def until(condition, limit_s, period_s=0.05):
    """The first true result of `async condition()`, or None."""
    deadline = now() + limit_s
    while not (result := await condition()) and now() < deadline:
        await asyncio.sleep(period_s)
    return result or None


async def need(condition, what, limit_s=20):
    if result := await until(condition, limit_s):
        return result
    raise CannotSetUp(f"waited {limit_s} s for {what}")


def replicas(turbine, *seats):
    """Those nodes of a unit, or all three."""
    return [("turbine", turbine, seat) for seat in seats or range(3)]


def results(call):
    return call["answer"].get("results", [])


def outcome(call):
    return next((one["outcome"] for one in results(call)), call["answer"].get("outcome", "unknown"))


class AsyncSite(Site):
    def __init__(self, tidal, folder, turbines, hosts, spare_after_s=4, horizon=0, controlled=False, build="", networks=1, turbines_per_station=1, **layout):
        """`build` is a folder of other programs, beside `tidal`. With `controlled`, each machine has
        its clocks in `self.controls`, and a disk that loses in a power cut what was not synced."""
        tidal = tidal.parent / ("recorded_syncs" if controlled else build) / "tidal"
        if not tidal.exists():
            raise CannotSetUp(f"needs {tidal}: see tests/system/README.md")
        self.networks = networks
        super().__init__(tidal, folder, turbines, hosts, subnets=SUBNETS * (networks > 1), turbines_per_station=turbines_per_station, **layout)
        self.moved_http = {}  # for gateways that serve operators at another address than their first
        self.calls, self._idle, self._cuts = [], [[] for _ in self.gateways], itertools.count()
        self._configure(spare_after_s, horizon)
        self.controls, self._disks = {}, {}
        self.has_cut_plant = False  # with no warning, so that its turbines cannot prove that they had no stop
        self.installed = {}  # the environment that makes every machine act as another build
        for machine in self.addresses:
            self.deploy(machine)
            if controlled:
                (data := self.home(machine) / "data").mkdir()
                self.controls[machine] = Controls(self.home(machine) / "controls")
                self._disks[machine] = Disk(data, ignores="*/records*", spares=SPARED)

    def _configure(self, spare_after_s, horizon):
        config = self.site / "array.toml"
        text = config.read_text().replace("spare_after_s = 20", f"spare_after_s = {spare_after_s}")
        text = text.replace("horizon_cycles = 0", f"horizon_cycles = {horizon}")
        for gateway in self.gateways:
            line = f'http_address = "{self.addresses[gateway]}"'
            # Clients stand for operators with a network of their own, which no fault cuts.
            text = text.replace(f'http_address = "{self.addresses_of([gateway])[-1]}"', line)
            modbus = f'modbus_port = {MODBUS_PORT}\nmodbus_writes_as = "scada"\n'
            text = text.replace(line, modbus + line.replace("http", "modbus") + "\n" + line)
        config.write_text(text)
        self.edit_config()
        self.read_plan()

    @property
    def token(self):
        return self.access["token"]

    def read_plan(self):
        self.plan = json.loads(self.run_tidal("plan", "--config", self.site / "array.toml", "--json"))

    def run_tidal(self, *words):
        return subprocess.run([self.tidal, *map(str, words)], check=True, capture_output=True).stdout

    # ---- Machines and processes ----

    def machine_of(self, node):
        return ("host", self.hosts_of(node[1])[node[2]]) if node[0] == "turbine" else node

    def nodes_on(self, *machines):
        nodes = [*itertools.chain(*map(replicas, range(self.turbines))), *self.gateways, PLANT]
        return [node for node in nodes if self.machine_of(node) in machines]

    def _prefix(self, role, index=0):
        """A write under `failing_disks` must fail, and not kill."""
        return ["env", "--ignore-signal=XFSZ"]

    def switch_on(self, *machines, **environment):
        for machine in machines or self.addresses:
            own = self.controls[machine].environment | self._disks[machine].environment if machine in self.controls else {}
            self.launch(machine, **own | self.installed | environment)

    async def reread(self, machine):
        """Whether it takes the config and keyring in its folder. One that is not running is started."""
        async def is_in_force():
            files = [(self.home(machine) / name, self.home(machine) / "runtime" / name) for name in ("keyring", "array.toml")]
            return all(taken.exists() and given.read_bytes() == taken.read_bytes() for given, taken in files)

        if machine in self.services:
            self.services[machine].send_signal(signal.SIGHUP)
        else:
            self.switch_on(machine)
        return bool(await until(is_in_force, 5))

    async def redeploy(self, machine):
        self.deploy(machine)
        return await self.reread(machine)

    async def shut_down(self, machine):
        await asyncio.to_thread(self.terminate, machine)

    async def warn_plant(self):
        """Its UPS says that the power is failing, and it ends."""
        service = self.services.pop(PLANT)
        service.send_signal(signal.SIGPWR)
        await asyncio.to_thread(service.wait)

    def children(self, *machines):
        found = []
        for machine in filter(self.services.get, machines):
            for file in Path(f"/proc/{self.services[machine].pid}/task").glob("*/children"):
                with contextlib.suppress(OSError):
                    found += map(int, file.read_text().split())
        return found

    def running(self, *nodes):
        """The pids of those that run now, without waiting for any that is being restarted. A group's comes once for each of its nodes."""
        processes = [self.process_of(node) for node in nodes]
        return [pid for pid in self.children(*{self.machine_of(node) for node in nodes}) for _ in range(processes.count(node_of(pid)))]

    async def freeze(self, pids):
        send_signal(pids, signal.SIGSTOP)
        for _ in range(500):
            if all(stat_fields(pid)[0] in "TXZ" for pid in pids):
                break
            await asyncio.sleep(0.002)

    async def switch_off(self, *machines):
        """The nodes stop at one instant. Their supervisors get a moment to write the records."""
        machines = [machine for machine in machines or self.addresses if machine in self.services]
        self.has_cut_plant |= PLANT in machines
        await self.freeze(self.children(*machines))
        await asyncio.sleep(0.13)
        await self.freeze([self.services[machine].pid for machine in machines])
        pids = self.children(*machines)
        send_signal(pids, signal.SIGKILL)
        for service in map(self.services.pop, machines):
            service.kill()
            service.wait()
        for pid in pids:
            with contextlib.suppress(ChildProcessError):
                os.waitpid(pid, 0)

    # ---- Disks ----

    def data_folder(self, node):
        return self.home(PLANT) / "data/plant-0" if node == PLANT else super().data_folder(node)

    def read_disk(self, node):
        return {file.name: file.read_bytes() for file in self.data_folder(node).glob("*") if file.is_file()}

    async def copy_disks(self, *nodes):
        """What each node would find after a crash at this moment."""
        pids = self.running(*(node for node in nodes if node[0] == "gateway"))
        await self.freeze(pids)
        copies = {node: self.read_disk(node) for node in nodes}
        send_signal(pids, signal.SIGCONT)
        return copies

    def write_disks(self, copies):
        """The nodes must be dead or frozen. An empty copy empties the disk."""
        for node, files in copies.items():
            folder, disk = self.data_folder(node), self._disks.get(self.machine_of(node))
            is_new = not folder.exists()
            folder.mkdir(exist_ok=True)
            for file in folder.iterdir():
                shutil.rmtree(file) if file.is_dir() else file.unlink()
            for name, content in files.items():
                (folder / name).write_bytes(content)
            if disk:
                disk.sync(folder, *folder.iterdir(), *[folder.parent] * is_new)

    def lose_unsynced_writes(self, machines, draw=None, tears=False):
        """Their processes must be dead. Each disk loses all of them, or by the draw only some. With `tears` it is always some."""
        for disk in filter(None, map(self._disks.get, machines)):
            disk.lose_power(draw if tears or draw and draw.random() < 1 / 3 else None)

    @contextlib.contextmanager
    def skewed(self, control, seconds, *machines):
        """See `Controls.set`."""
        for name in machines:
            self.controls[name].set(control, seconds)
        try:
            yield
        finally:
            for name in machines:
                self.controls[name].set(control, 0)

    @contextlib.contextmanager
    def failing_disks(self, *machines):
        """Every write of their nodes fails. Their supervisors still write the records."""
        def limit_files(size):
            for pid in self.children(*machines):
                with contextlib.suppress(ProcessLookupError):
                    resource.prlimit(pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

        limit_files(0)
        try:
            yield
        finally:
            limit_files(resource.RLIM_INFINITY)

    def meters(self):
        """(when the plant last wrote its meters, their joules), or None in the middle of a write."""
        file = self.data_folder(PLANT) / "meters"
        with contextlib.suppress(OSError, ValueError):
            before, words = file.stat().st_mtime, file.read_text().split()
            joules = dict(zip(map(int, words[::2]), map(int, words[1::2])))
            if file.stat().st_mtime == before and all(t in joules for t in range(self.turbines)):
                return before, [joules[t] for t in range(self.turbines)]
        return None

    # ---- The network ----

    def addresses_of(self, machines, network=None):
        """On that network, or else on each."""
        firsts = [self.addresses[machine] for machine in machines]
        each = [firsts, [address.replace(*SUBNETS, 1) for address in firsts]][: self.networks]
        return list(itertools.chain(*each)) if network is None else each[network]

    def udp(self, senders, receivers, network=None):
        """A rule for `cut`: what these machines send to those."""
        sets = [", ".join(self.addresses_of(side, network)) for side in (senders, receivers)]
        return f"ip saddr {{ {sets[0]} }} ip daddr {{ {sets[1]} }} ip protocol udp"

    def link(self, *gateways, network=None):
        """A rule for `cut`: the other gateways' calls to these."""
        return f"ip daddr {{ {', '.join(self.addresses_of(gateways, network))} }} tcp dport {LINK_PORT}"

    @contextlib.contextmanager
    def cut(self, *rules):
        table = f"ip cut{next(self._cuts)}"
        drops = "".join(f"{rule} drop\n" for rule in rules)
        script = f"table {table} {{\nchain c {{\ntype filter hook input priority 0\n{drops}}}\n}}\n"
        if not nft(script):
            raise CannotSetUp("nftables refused a cut")
        try:
            yield
        finally:
            nft(f"delete table {table}\n")

    # ---- Calls. Each is put on record; `sent` <= it reached the gateway's socket <= `wrote` ----

    async def call(self, gateway, path, body=None, method=None, token=None, key=None, **notes):
        method = method or ("GET" if body is None else "POST")
        call = {"gateway": gateway, "method": method, "path": path, "body": body, "key": key} | notes
        call |= {"sent": now(), "wrote": None, "status": 0, "answer": {}}
        self.calls.append(call)
        content = b"" if body is None else json.dumps(body).encode()
        head = f"{method} /api/v1{path} HTTP/1.1\r\nHost: {self.http_address(gateway)}:8080\r\n"
        head += f"Authorization: Bearer {token or self.token}\r\nContent-Length: {len(content)}\r\n"
        head += f"Idempotency-Key: {key}\r\n" if key else ""
        writer = None
        try:
            async with asyncio.timeout(PATIENCE_S):
                reader, writer = await self._connection(gateway, is_plain_order(path, body))
                writer.write(head.encode() + b"\r\n" + content)
                call["wrote"] = now()
                first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().split("\r\n")
                headers = dict(line.split(": ", 1) for line in lines if line)
                text = await reader.readexactly(int(headers.get("content-length", 0)))
            call |= {"status": int(first.split()[1]), "answer": json.loads(text or "{}")}
            call["replayed"] = "idempotent-replayed" in headers
            if headers.get("connection") != "close" and len(self._idle[gateway]) < 16:
                self._idle[gateway].append((reader, writer, now()))
                writer = None
        except (OSError, TimeoutError, asyncio.IncompleteReadError):
            pass
        if writer:
            writer.transport.abort()
        call["got"] = now()
        return call

    async def _connection(self, gateway, must_be_new=False):
        while self._idle[gateway] and not must_be_new:
            reader, writer, since = self._idle[gateway].pop(0)
            if now() - since < 3 and not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.transport.abort()
        return await asyncio.open_connection(self.http_address(gateway), 8080, limit=2**22)

    def http_address(self, gateway):
        return self.moved_http.get(gateway, self.addresses["gateway", gateway])

    async def get(self, gateway, path):
        call = await self.call(gateway, path)
        return call["answer"] if call["status"] == 200 else {}

    async def rows(self, gateway=0):
        return (await self.get(gateway, "/status")).get("turbines", [])

    async def row(self, turbine, gateway=0):
        return await self.get(gateway, f"/turbines/{turbine}")

    async def confirm_locks(self, gateway, rows, without=(), keep=None):
        """An engineer's order, for the turbines of these rows of the status. `keep` answers any question about a law or parameter."""
        body = {"turbines": [row["turbine"] for row in rows], "if_generation": [row["generation"] for row in rows]}
        body |= {"reason": "permits checked", "without_gateways": list(without)}
        call = await self.call(gateway, "/confirm-locks", body)
        differences = call["answer"].get("differences", [])
        assert all(each["witnessed"] != each["present"] for each in differences), f"P17: a question about nothing: {differences}"
        if keep and differences:
            return await self.call(gateway, "/confirm-locks", body | {"keep": keep})
        return call

    async def is_whole(self):
        """All gateways are current and connected, every replica is reintegrated, and no turbine awaits its locks."""
        for gateway in range(len(self.gateways)):
            about, rows = await self.get(gateway, "/gateways"), await self.rows(gateway)
            if about.get("ledger") != "current" or not all(g["in_touch"] for g in about["gateways"]):
                return False
            rows = [row for row in rows if row["state"] != "retired"]
            if not rows or any(row["whole_replicas"] < 3 or "power_w" not in row or row.get("awaits_locks") for row in rows):
                return False
        return True

    async def up(self):
        self.switch_on()
        await need(self.is_whole, "the site to start", 40)
        return self

    def end_boot(self):
        """With every machine down: moves all records into one folder."""
        self.horizons.append(0)
        return self.gather_records()
