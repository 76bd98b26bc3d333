"""Times what users wait for, on a real array whose stores are full. It prints JSON, in seconds."""

import argparse
import contextlib
import json
import random
import shutil
import socket
import statistics
import struct
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from bench.waits import stores

ROOT = Path(__file__).absolute().parents[2]
PATIENCE_S = 180
QUICK_REPEATS = 5
LOCKED_SHARE = 10  # one turbine in so many


def parse_flags() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m bench.waits",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--programs", type=Path, default=ROOT / "build", help="the folder of `tidal`")
    add("--turbines", type=int, default=24, help="in groups of 50, on three hosts")
    add("--cycle-ms", type=int, default=10, help="a longer one fits more turbines on a machine")
    add("--orders", type=int, default=200_000, help="in the audit trail")
    add("--history", type=float, default=1.0, help="the share of a full one: 0.6 GB a thousand")
    return parser.parse_args()


def config_text(turbines: int, cycle_ms: int) -> str:
    network = f"127.{random.randrange(200, 255)}"
    text = f"turbines = {turbines}\nturbines_per_station = 50\nturbines_per_controller = 50\n"
    text += f"[timing]\ncycle_us = {1_000 * cycle_ms}\nride_through_ms = 1000\n"
    for host in range(1, 4):
        text += f'[[host]]\naddress = "{network}.1.{host}"\nfirst_port = 20000\n'
    text += f'[[plant]]\naddress = "{network}.9.1"\nfirst_port = 22000\n'
    for address in f"{network}.8.1", f"{network}.8.2":
        text += f'[[gateway]]\naddress = "{address}"\nport = 19000\n'
        text += f'http_address = "{address}"\nhttp_port = 18080\n'
        text += f'modbus_address = "{address}"\nmodbus_port = 15020\n'
    return text


def wait_for(what: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while True:
        with contextlib.suppress(urllib.error.URLError):
            if condition():
                return
        if time.monotonic() > deadline:
            sys.exit(f"waited {PATIENCE_S} s in vain for {what}")
        time.sleep(0.02)


class Farm:
    """An array under `tidal up`, its users' ways in, and how long each has taken."""

    def __init__(self, flags: argparse.Namespace, folder: Path) -> None:
        self.tidal, self.turbines = flags.programs / "tidal", flags.turbines
        self.run, self.config = folder / "run", folder / "array.toml"
        self.config.write_text(config_text(flags.turbines, flags.cycle_ms))
        self.access: dict[str, Any] = {}
        self.waits_s: dict[str, float] = {}

    def time(self, name: str, act: Callable[[], object], repeats: int = 1) -> None:
        spans = []
        for _ in range(repeats):
            began = time.monotonic()
            act()
            spans.append(time.monotonic() - began)
        self.waits_s[name] = statistics.median(spans)
        print(f"{self.waits_s[name]:9.4f} s  {name}", file=sys.stderr)

    @contextlib.contextmanager
    def running(self, name: str) -> Iterator[None]:
        access = self.run / "access.json"
        command = [self.tidal, "up", "--config", self.config, "--dir", self.run]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                self.time(name, partial(wait_for, name, lambda: access.exists() or process.poll()))
                self.access = json.loads(access.read_text())
                yield
            finally:
                process.terminate()

    def command(self, *words: object) -> bytes:
        return subprocess.check_output([self.tidal, *map(str, words), "--dir", self.run])

    def call(self, path: str, body: object = None) -> bytes:
        request = urllib.request.Request(
            self.access["gateways"][0] + (path if path.startswith("/") else f"/api/v1/{path}"),
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {self.access['token']}"},
        )
        with urllib.request.urlopen(request, timeout=PATIENCE_S) as response:
            return bytes(response.read())

    def insist(self, path: str, body: object = None) -> None:
        wait_for(path, partial(self.call, path, body))

    def search_trail(self, query: str) -> None:
        """To the trail's very start."""
        page = json.loads(self.call(f"audit?{query}"))
        while "next" in page:
            page = json.loads(self.call(f"audit?{query}&before={page['next']}"))

    def read_modbus(self) -> None:
        """Every turbine's registers, five turbines to a request."""
        address = self.access["gateways"][0].split("/")[2].split(":")[0]
        with socket.create_connection((address, self.access["modbus_port"])) as master:
            for first in range(0, self.turbines, 5):
                count = 25 * min(5, self.turbines - first)
                unit, start = 1 + first // 1_000, 100 + 25 * (first % 1_000)
                master.sendall(struct.pack(">HHHBBHH", first, 0, 6, unit, 4, start, count))
                if master.recv(9, socket.MSG_WAITALL)[7] != 4:
                    sys.exit(f"Modbus refused to read turbine {first}")
                master.recv(2 * count, socket.MSG_WAITALL)

    def give_each_its_own_limit(self) -> None:
        def give(turbine: int) -> None:
            limit_w = random.randrange(100_000, 500_000)
            self.insist("setpoints", {"turbines": [turbine], "power_limit_w": limit_w})

        with ThreadPoolExecutor(64) as pool:
            list(pool.map(give, range(self.turbines)))


def fill_stores(farm: Farm, orders: int, history_share: float) -> None:
    with farm.running("start-up, empty"):
        for segment in stores.trail_segments(farm.turbines, orders):
            farm.insist("ledgers/audit", segment)
        copied = f'[{segment["life"]},{segment["through"]}]'.encode()
        wait_for("the trail's copy", lambda: copied in farm.call("ledgers/audit?everywhere=1"))
    first, second = farm.run / "data/gateway-0", farm.run / "data/gateway-1"
    stores.fill_history(first / "history.db", farm.turbines, history_share)
    stores.fill_energy(first / "energy.db", farm.turbines)
    for name in "history.db", "energy.db":
        for stale in second.glob(f"{name}*"):
            stale.unlink()
        shutil.copy(first / name, second)


def time_reads(farm: Farm) -> None:
    quietest = farm.turbines - 1
    day = time.strftime("%Y-%m-%d", time.gmtime(time.time() - stores.DAY_S))
    year = time.gmtime(time.time() - 183 * stores.DAY_S).tm_year
    paths = ["summary", "status", "turbines/{N}", "cluster", "hosts", "alarms", "locks"]
    paths += ["parameters", "schedule", "/metrics", "history", "history?last_s=2592000"]
    paths += ["turbines/{N}/history?last_s=86400", "report?day={DAY}", "report?year={YEAR}"]
    paths += ["report?year={YEAR}&turbine={N}", "audit"]
    commands = ["status", "status --turbine {N}", "hosts", "history --last 24h"]
    commands += ["report --day {DAY} --by turbine", "audit --turbine {N}", "curtail 90"]
    for path in paths:
        filled = path.format(N=quietest, DAY=day, YEAR=year)
        farm.time(f"GET {path}", partial(farm.call, filled), QUICK_REPEATS)
    for command in commands:
        words = command.format(N=quietest, DAY=day).split()
        farm.time(f"tidal {command}", partial(farm.command, *words), QUICK_REPEATS)
    for query in "text=gearbox", "who=nobody", "turbine={N}":
        farm.time(f"all the trail, {query}", partial(farm.search_trail, query.format(N=quietest)))
    farm.time("Modbus, every turbine", farm.read_modbus, QUICK_REPEATS)


def time_node_clients(farm: Farm) -> None:
    console: list[str | Path] = ["node", ROOT / "console/build/waits.js", farm.run]
    farm.waits_s |= json.loads(subprocess.check_output(console))
    bridge: list[str | Path] = ["node", ROOT / "opcua/test/load.js", farm.run]
    with subprocess.Popen(bridge, stdout=subprocess.PIPE) as process:
        assert process.stdout
        farm.time("OPC UA, from the bridge's start to every value", process.stdout.readline)
        process.terminate()
        if not process.stdout.read():
            sys.exit("the OPC UA client failed")


def time_maintenance(farm: Farm) -> None:
    backup, locked = farm.run / "tidal.backup", f"0-{farm.turbines // LOCKED_SHARE}"
    farm.give_each_its_own_limit()
    farm.command("lock", "--turbine", locked, "--reason", "benchmark")
    farm.time("tidal backup", partial(farm.command, "backup", backup))
    farm.command("unlock", "--turbine", locked)
    farm.give_each_its_own_limit()
    for part in "--setpoints", "--ledgers":
        farm.time(f"tidal restore {part}", partial(farm.command, "restore", backup, part))
    rollout = ["law", "rollout", "storm_control", "--all", "--untested"]
    farm.time("tidal law rollout", partial(farm.command, *rollout))


def main() -> None:
    flags = parse_flags()
    subprocess.check_output(["npm", "--prefix", ROOT / "console", "run", "compile"])
    with tempfile.TemporaryDirectory(prefix="tidal-bench-") as folder:
        farm = Farm(flags, Path(folder))
        fill_stores(farm, flags.orders, flags.history)
        with farm.running("start-up, full"):
            began = time.monotonic()
            for path in "history", "report", "audit":
                farm.time(f"… and then the first {path}", partial(farm.insist, path))
            time_reads(farm)
            time_maintenance(farm)
            time_node_clients(farm)
            farm.waits_s["the run that is checked"] = time.monotonic() - began
        check = [farm.tidal, "check", farm.run]
        farm.time("tidal check", partial(subprocess.run, check, stdout=sys.stderr))
        passed = json.loads((farm.run / "report.json").read_text())["passed"]
        print(json.dumps({"waits_s": farm.waits_s, "passed": passed}))


main()
