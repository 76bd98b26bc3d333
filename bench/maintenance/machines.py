"""A site on this one machine. Each of its machines is a `tidal host` with a loopback address and
a folder of its own, as `tidal init` makes them."""

import json
import os
import random
import re
import subprocess

GATEWAYS = 2
CORES_TO_DIVIDE = 32


def cores_for(role, index):
    """Every `tidal host` lays itself out as if it had a machine to itself, and so all would crowd
    the same cores at the same phase. On a large machine each is therefore given the next four
    in turn, the plant four apart, and gateways and operators the first six."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < CORES_TO_DIVIDE:
        return cores
    if role == "host":
        return [cores[10 + (4 * index + each) % (len(cores) - 10)] for each in range(4)]
    return cores[6:10] if role == "plant" else cores[:6]


def tied(role, *command, index=0):
    """The command, on its role's cores, and ending with this process."""
    cores = ",".join(map(str, cores_for(role, index)))
    return ["setpriv", "--pdeathsig", "TERM", "taskset", "-c", cores, *map(str, command)]


class Site:
    def __init__(self, folder, programs, turbines, hosts):
        self.folder = folder
        self.tidal = programs / "tidal"
        self.network = f"127.{random.randrange(200, 255)}"
        self.addresses = {
            "plant": [f"{self.network}.100.1"],
            "host": [f"{self.network}.0.{n + 1}" for n in range(hosts)],
            "gateway": [f"{self.network}.200.{n + 1}" for n in range(GATEWAYS)],
        }
        self.running = {}
        machines = [word for role, each in self.addresses.items() for word in (f"--{role}s", *each)]
        self.init("--turbines", str(turbines), "--data", "data", *machines)

    def init(self, *flags):
        subprocess.run([self.tidal, "init", self.folder, *flags], check=True, capture_output=True)

    def edit_config(self, old, new):
        config = self.folder / "array.toml"
        config.write_text(config.read_text().replace(old, new))
        self.init()

    def machine(self, role, index):
        return self.folder / "machines" / self.addresses[role][index]

    def units(self):
        """The three hosts of each."""
        plan = [self.tidal, "plan", "--config", self.folder / "array.toml", "--json"]
        return [unit["hosts"] for unit in json.loads(subprocess.check_output(plan))["units"]]

    def stores(self, host):
        """What is on the host's disk now, by turbine and seat."""
        return {
            tuple(map(int, re.findall(r"\d+", file.parent.name))): file.read_bytes()
            for file in self.machine("host", host).glob("data/turbine-*/store")
        }

    def start_all(self, programs):
        for role, addresses in self.addresses.items():
            for index in range(len(addresses)):
                self.start(role, index, programs)

    def start(self, role, index, programs):
        machine = self.machine(role, index)
        command = programs / "tidal", "host", "--config", machine / "array.toml", f"--{role}", index
        command = tied(role, *command, index=index)
        (runtime := machine / "run").mkdir(exist_ok=True)  # as systemd's, for deploy/reload
        environment = os.environ | {"RUNTIME_DIRECTORY": str(runtime)}
        self.running[role, index] = subprocess.Popen(
            command, stdout=subprocess.DEVNULL, env=environment
        )
        (runtime / "pid").write_text(str(self.running[role, index].pid))

    def stop(self, role, index):
        if process := self.running.pop((role, index), None):
            process.terminate()
            process.wait()

    def kill(self, role, index):
        """The kernel sends its children SIGKILL too, so all lose their last records."""
        process = self.running.pop((role, index))
        process.kill()
        process.wait()

    def stop_all(self):
        """The plant goes first, so that no turbine sees its controllers go."""
        if ("plant", 0) in self.running:
            self.stop("plant", 0)
        for process in self.running.values():
            process.terminate()
        for role, index in list(self.running):
            self.stop(role, index)

    def give_new_address(self, host):
        """As docs/operations.md says. No other machine is told."""
        old, new = self.addresses["host"][host], f"{self.network}.50.{host + 1}"
        self.edit_config(f'"{old}"', f'"{new}"')
        self.addresses["host"][host] = new

    def ask(self, *words, programs=None):
        """The exit status and JSON answer of a command to the array."""
        tidal = programs / "tidal" if programs else self.tidal
        command = tied("engineer", tidal, *words, "--dir", self.folder, "--json")
        done = subprocess.run(command, capture_output=True, text=True)
        return done.returncode, json.loads(done.stdout or "null")

    def gather_records(self, run):
        """Those of every machine that ever ran, as one run for `tidal check`."""
        (run / "records").mkdir(parents=True)
        for machine in (self.folder / "machines").iterdir():
            for file in machine.glob("data/records/*"):
                file.rename(run / "records" / f"{machine.name.replace('.', '-')}-{file.name}")
        (self.machine("plant", 0) / "data" / "run.json").rename(run / "run.json")
