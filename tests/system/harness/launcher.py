"""Starts real arrays for tests and benchmarks, and finds their processes and folders.

The product does the launching. `LocalArray` wraps one `tidal up`. `Site` follows
docs/operations.md: it runs `tidal init` and one `tidal host` for each machine, and stands in for
Ansible and systemd.

A *node* is one process: ("turbine", turbine, replica), ("gateway", n) or ("plant", n). The
replicas of a group share one, which has the name of the first. A *machine*
is ("host", n), ("gateway", n) or ("plant", 0). A *boot* lasts from a start of the entire array to
its stop or power cut, and leaves its records in a folder boot-N.
"""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
START_LIMIT_S = 20
LONG_WAIT_S = 15  # longer than any pause, so that no order is carried out after its client has left
GATEWAYS, PLANT = [("gateway", 0), ("gateway", 1)], ("plant", 0)
MODBUS_PORT = 15020
CORES_TO_DIVIDE = 32
THREADS_FIELD = 17  # of stat_fields
NEXT_BUILD = {"TIDAL_ACT_AS_NEXT_BUILD": "on-throwaway-data"}
REHEARSAL_FORMAT = 255
# `tidal upgrade` runs this for each machine. It hands the restart back to Site.upgrade.
ASK_FOR_RESTART = 'echo "restart $TIDAL_ROLE $TIDAL_INDEX"; read status; exit $status'
# `tidal grow` and `tidal retire` run this for each machine, in place of Ansible and systemd.
RELOAD = """home={folder}/machines/$TIDAL_ADDRESS
test -d $home && cp -r $TIDAL_FOLDER/. $home &&
CONFIGURATION_DIRECTORY=$home RUNTIME_DIRECTORY=$home/runtime MAINPID=$(cat $home/pid) {script}"""


def wait_until(condition, limit_s, period_s=0.01):
    deadline = time.monotonic() + limit_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(period_s)
    return True


def eventually(attempt, what):
    """The first result of `attempt` that is not empty."""
    results = []
    if not wait_until(lambda: results.append(attempt()) or results[-1], LONG_WAIT_S):
        raise TimeoutError(f"waited {LONG_WAIT_S} s in vain for {what}")
    return results[-1]


def send_signal(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


@contextlib.contextmanager
def paused(pids):
    try:
        send_signal(pids, signal.SIGSTOP)
        yield
    finally:
        send_signal(pids, signal.SIGCONT)


def all_pids():
    return [int(name) for name in os.listdir("/proc") if name.isdigit()]


def stat_fields(pid):
    """What follows the name in /proc/PID/stat: the state, the parent and so on."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return ["X", "0"]


def is_dead(pid: int) -> bool:
    """A process shows as a zombie once its first thread has ended. Its ports and locks are free
    only once the last one has."""
    fields = stat_fields(pid)
    return fields[0] == "X" or (fields[0] == "Z" and int(fields[THREADS_FIELD]) <= 1)


def wait_until_dead(pids, limit_s=START_LIMIT_S):
    wait_until(lambda: all(map(is_dead, pids)), limit_s)


def node_of(pid):
    with contextlib.suppress(OSError):
        match Path(f"/proc/{pid}/cmdline").read_text(errors="replace").replace("\0", " ").split():
            case [*_, "turbine", unit, _, replica, "host", _] if (unit + replica).isdigit():
                return "turbine", int(unit), int(replica)
            case [*_, "turbines", units, _, replica, "host", _] if replica.isdigit():
                return "turbine", int(units.partition("-")[0]), int(replica)
            case [*_, "gateway" | "plant" as kind, index] if index.isdigit():
                return kind, int(index)
    return None


def host_of(pid):
    """A controller's title ends with its host. During a move, two hosts run the same replica."""
    return int(Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " ").split()[-1])


def version_of(tidal):
    """The name and the format of the build that this `tidal` belongs to."""
    return json.loads(subprocess.check_output([tidal.with_name("tidal-controller"), "--version"]))


def copy_as_another_build(tidal, folder):
    """Copies the programs, and changes the ELF build id after which a build is named."""
    folder.mkdir()
    for program in [tidal, *tidal.parent.glob("tidal-*")]:
        content = bytearray(program.read_bytes())
        content[content.index(b"\x14\0\0\0\x03\0\0\0GNU\0") + 12] ^= 0xFF
        (folder / program.name).write_bytes(content)
        shutil.copymode(program, folder / program.name)
    return folder / "tidal"


class Array:
    """What a LocalArray and a Site have in common."""

    def __init__(self, tidal, folder, turbines, hosts):
        self.tidal, self.folder, self.turbines = tidal, folder, turbines
        self.size = ["--turbines", str(turbines), "--hosts", str(hosts)]
        self.plan = json.loads(subprocess.check_output([tidal, "plan", *self.size, "--json"]))
        self.horizons = []  # one for each boot
        self.access = None
        self._pids = {}

    def refresh_access(self):
        """Lets a forked client follow a restart, if that changes the gateways' ports."""

    def command(self, *words, tidal=None):
        """A command line that addresses this array with the site token."""
        return [tidal or self.tidal, *map(str, words), "--dir", self.access_folder]

    def exit_status_of(self, *words):
        with open(self.folder / "commands.log", "a") as log:
            return subprocess.run(self.command(*words), stdout=log, stderr=log).returncode

    def _is_child(self, pid):
        state, parent = stat_fields(pid)[:2]
        return state not in "XZ" and int(parent) in self._parents()

    def _find_children(self):
        known = set(self._pids.values())
        for pid in all_pids():
            if pid in known or not self._is_child(pid):
                continue
            if node := node_of(pid):
                self._pids[node] = pid

    def pids(self, nodes):
        """Waits for any of the nodes that is being restarted."""
        nodes = [self.process_of(node) for node in nodes]

        def all_running():
            if all(self._is_child(self._pids.get(node, 0)) for node in nodes):
                return True
            self._find_children()
            return False

        if not wait_until(all_running, START_LIMIT_S):
            raise RuntimeError("a process that died was not started again")
        return [self._pids[node] for node in nodes]

    def process_of(self, node):
        """An earlier release's plan has no groups."""
        if node[0] != "turbine":
            return node
        firsts = (unit.get("group") for unit in self.plan["units"] if unit["turbine"] == node[1])
        first = next(firsts, None)
        return node if first is None else ("turbine", first, node[2])

    def with_their_groups(self, replicas):
        """All that a fault of their processes hits."""
        processes = set(map(self.process_of, replicas))
        everyone = [("turbine", unit["turbine"], seat) for unit in self.plan["units"] for seat in range(3)]
        others = [each for each in everyone if each not in replicas]
        return [*replicas, *(each for each in others if self.process_of(each) in processes)]

    def hosts_of(self, turbine):
        return self.plan["units"][turbine]["hosts"]

    def replicas_on(self, *hosts):
        units = self.plan["units"]
        return [
            ("turbine", unit["turbine"], replica)
            for unit in units
            for replica, host in enumerate(unit["hosts"])
            if host in hosts
        ]

    def _data_name(self, node):
        node = self.process_of(node)
        return f"{node[0]}-{node[1]}" + (f"-seat-{node[2]}" if node[0] == "turbine" else "")

    def udp_address(self, node):
        sockets, [pid] = set(), self.pids([node])
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):  # a gateway's sockets come and go
                sockets.add(os.readlink(descriptor))
        for fields in map(str.split, Path("/proc/net/udp").read_text().splitlines()[1:]):
            if f"socket:[{fields[9]}]" in sockets:
                address, port = fields[1].split(":")
                return ".".join(map(str, reversed(bytes.fromhex(address)))), int(port, 16)
        raise RuntimeError(f"{node} has no UDP socket")


class LocalArray(Array):
    """An array under `tidal up`, which restarts every node that dies."""

    def __init__(self, tidal, folder, turbines, hosts):
        super().__init__(tidal, folder, turbines, hosts)
        self.run = self.access_folder = folder / "run"
        self.process = None

    def start(self, *options, horizon=0):
        """Returns once this boot has written its access.json."""
        access = self.run / "access.json"
        old = access.stat().st_mtime_ns if access.exists() else None
        self._pids = {}
        self.horizons.append(horizon)
        options += ("--horizon-cycles", str(horizon)) if horizon else ()
        with open(self.folder / "up.log", "a") as log:
            self.process = subprocess.Popen(
                [self.tidal, "up", *self.size, "--dir", self.run, *options], stdout=log, stderr=log
            )

        def written():
            with contextlib.suppress(FileNotFoundError):
                return access.stat().st_mtime_ns != old

        if not wait_until(written, START_LIMIT_S):
            raise RuntimeError(f"no new access.json within {START_LIMIT_S} s; see up.log")
        self.access = json.loads(access.read_text())
        self._find_children()

    def refresh_access(self):
        with contextlib.suppress(FileNotFoundError):
            self.access = json.loads((self.run / "access.json").read_text())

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
        wait_until_dead(pids)
        self._keep_records()

    def _keep_records(self):
        boot = self.folder / f"boot-{len(self.horizons)}"
        shutil.copytree(self.run / "records", boot / "records")
        shutil.copy(self.run / "run.json", boot)

    def _parents(self):
        return [self.process.pid]

    def data_folder(self, node):
        return self.run / "data" / self._data_name(node)


class Site(Array):
    """Each machine has a loopback address and a home folder, which stands for its /etc/tidal and
    /var/lib/tidal. `site` is the engineer's folder, from which the homes are deployed."""

    def __init__(
        self, tidal, folder, turbines, hosts, spares=0, gateways=2, divide_cores=False, zones=0,
        subnets=(), turbines_per_station=1, turbines_per_controller=1,
    ):
        """`subnets` has the first two bytes of each network's addresses, if not on loopback."""
        super().__init__(tidal, folder, turbines, hosts)
        self.site = self.access_folder = folder / "site"
        self.services, self._divide_cores = {}, divide_cores
        self._network = subnets[0] if subnets else f"127.{random.randrange(200, 255)}"
        self._other_networks = subnets[1:]
        self.reload_command = RELOAD.format(folder=folder, script=ROOT / "deploy/reload")
        self.hosts = [("host", number) for number in range(hosts)]
        self.gateways = [("gateway", number) for number in range(gateways)]
        self.addresses = {host: f"{self._network}.1.{host[1] + 1}" for host in self.hosts}
        self.addresses |= {one: f"{self._network}.8.{one[1] + 1}" for one in self.gateways}
        self.addresses[PLANT] = f"{self._network}.9.1"
        words = ["init", self.site, "--turbines", str(turbines), "--data", "data"]
        words += ["--turbines-per-station", str(turbines_per_station)] * (turbines_per_station > 1)
        if turbines_per_station > 1:  # an earlier release would refuse the flag
            words += ["--turbines-per-controller", str(turbines_per_controller)]
        for number in range(hosts, hosts + spares):
            self.give_address(("host", number))
        for role, number in self.addresses:
            zone = f":z{number % zones}" if zones and role == "host" else ""
            words += ["--spares" if role == "host" and number >= hosts else f"--{role}s"]
            words += [self.give_address((role, number)) + zone]
        subprocess.run([tidal, *words], check=True, capture_output=True)
        self.edit_config()
        if turbines_per_controller > 1:
            words = ["plan", "--config", self.site / "array.toml", "--json"]
            self.plan = json.loads(subprocess.check_output([tidal, *words]))
        os.environ["SSL_CERT_FILE"] = str(self.site / "authority.crt")

    def allow_modbus_writes(self):
        modbus = f'modbus_port = {MODBUS_PORT}\nmodbus_writes_as = "scada"\n'
        self.edit_config("[[gateway]]\n", f"[[gateway]]\n{modbus}")

    def give_address(self, host):
        """Returns the machine's addresses as `tidal init` and `tidal grow` take them."""
        first = self.addresses.setdefault(host, f"{self._network}.1.{host[1] + 1}")
        others = [first.replace(self._network, other, 1) for other in self._other_networks]
        return "+".join([first, *others])

    def edit_config(self, old="", new=""):
        """Replaces the first `old` in the site's config, and runs `tidal init` again."""
        config = self.site / "array.toml"
        config.write_text(config.read_text().replace(old, new, 1))
        subprocess.run([self.tidal, "init", self.site], check=True, capture_output=True)
        self.access = json.loads((self.site / "access.json").read_text())
        self.access["modbus_port"] = MODBUS_PORT

    def move_gateways(self, addresses):
        """Changes the addresses at which the gateways serve HTTP. Each needs a new certificate."""
        for gateway, new in zip(GATEWAYS, addresses):
            old = self.addresses[gateway]
            (self.site / "machines" / old / "gateway.pem").unlink()
            self.edit_config(f'http_address = "{old}"', f'http_address = "{new}"')

    def replace_machine(self, host):
        """Deploys the host on an empty machine with a new address. No other machine is told."""
        old, self.addresses[host] = self.addresses[host], f"{self._network}.2.{host[1] + 1}"
        self.edit_config(f'"{old}"', f'"{self.addresses[host]}"')
        self.deploy(host)

    def cores_for(self, role, index=0):
        """Every `tidal host` lays itself out as if it had a machine to itself, so all of them would
        use the same cores at the same phase. With `divide_cores` and a large machine, each host
        gets the next four cores in turn, the plant four of its own, and all else the first six."""
        cores = sorted(os.sched_getaffinity(0))
        if not self._divide_cores or len(cores) < CORES_TO_DIVIDE:
            return cores
        if role == "host":
            return [cores[10 + (4 * index + each) % (len(cores) - 10)] for each in range(4)]
        return cores[6:10] if role == "plant" else cores[:6]

    def _prefix(self, role, index=0):
        """Makes a benchmark's command run on its role's cores, and end with this process."""
        cores = ",".join(map(str, self.cores_for(role, index)))
        return ["setpriv", "--pdeathsig", "TERM", "taskset", "-c", cores] * self._divide_cores

    def command(self, *words, tidal=None):
        return [*self._prefix("engineer"), *super().command(*words, tidal=tidal)]

    def ask(self, *words, tidal=None):
        """The exit status and the JSON answer of a command."""
        done = subprocess.run(self.command(*words, "--json", tidal=tidal), capture_output=True)
        return done.returncode, json.loads(done.stdout or "null")

    @contextlib.contextmanager
    def upgrade(self, tidal, restart, *flags, config=None):
        """Runs `tidal upgrade`, and yields the process and the lines that it prints. The caller
        does each restart in `restart(machine)`, which returns the restart's exit status."""
        words = ["upgrade", "--config", config or self.site / "array.toml", *flags]
        command = self.command(*words, "--restart", ASK_FOR_RESTART, tidal=tidal)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}

        def lines(process):
            for line in process.stdout:
                if asked := re.match(r"restart (\w+) (\d+)", line):
                    print(restart((asked[1], int(asked[2]))), file=process.stdin, flush=True)
                else:
                    yield line

        with subprocess.Popen(command, text=True, **pipes) as process:
            yield process, lines(process)

    def home(self, machine):
        return self.folder / "machines" / self.addresses[machine]

    def log(self, machine):
        return (self.home(machine) / "log").read_text()

    def deploy(self, machine):
        source = self.site / "machines" / self.addresses[machine]
        shutil.copytree(source, self.home(machine), dirs_exist_ok=True)
        (self.home(machine) / "runtime").mkdir(exist_ok=True)

    def _share(self, machine):
        return ["--config", self.home(machine) / "array.toml", f"--{machine[0]}", str(machine[1])]

    def initialize_disk(self, machine, tidal=None, **environment):
        """What an engineer does with a new disk. An earlier release has no such command."""
        command = [tidal or self.tidal, "init-disk", *self._share(machine)]
        subprocess.run(command, capture_output=True, env=os.environ | environment)

    def launch(self, machine, tidal=None, **environment):
        """A test that has emptied the machine's data folder has given it a new disk."""
        if not (self.home(machine) / "data/initialized").exists():
            self.initialize_disk(machine, tidal, **environment)
        self.boot(machine, tidal, **environment)

    def boot(self, machine, tidal=None, **environment):
        """Starts the service on whatever its data folder is, as systemd does."""
        home = self.home(machine)
        words = ["host", *self._share(machine)]
        environment = os.environ | environment | {"RUNTIME_DIRECTORY": str(home / "runtime")}
        with open(home / "log", "a") as log:
            self.services[machine] = subprocess.Popen(
                [*self._prefix(*machine), tidal or self.tidal, *words],
                stdout=log,
                stderr=log,
                env=environment,
            )
        (home / "pid").write_text(str(self.services[machine].pid))

    def processes_of(self, *machines):
        """The machines' supervisors, followed by their children."""
        parents = [self.services[machine].pid for machine in machines]
        return parents + [pid for pid in all_pids() if int(stat_fields(pid)[1]) in parents]

    def kill(self, *machines):
        pids = self.processes_of(*machines)
        send_signal(pids, signal.SIGKILL)
        self.terminate(*machines)
        wait_until_dead(pids)

    def terminate(self, *machines):
        """Sends SIGTERM, and returns the machines' exit statuses."""
        services = [self.services.pop(machine) for machine in machines]
        for service in services:
            service.terminate()
        return [service.wait(START_LIMIT_S) for service in services]

    def reload(self, machine, keyring):
        """Gives the machine a new keyring, and returns whether that is now in force."""
        before = self.log(machine)
        (self.home(machine) / "keyring").write_bytes(keyring)
        self.services[machine].send_signal(signal.SIGHUP)
        wait_until(lambda: self.log(machine) != before, START_LIMIT_S)
        in_force = self.home(machine) / "runtime/keyring"
        return wait_until(lambda: in_force.read_bytes() == keyring, 0.1)

    def start(self, **environment):
        self.horizons.append(0)
        for machine in self.addresses:
            self.deploy(machine)
            self.launch(machine, **environment)

    def stop(self):
        """The plant goes first, so that no turbine sees its controllers go."""
        if PLANT in self.services:
            self.terminate(PLANT)
        self.terminate(*self.services)

    def gather_records(self):
        """Moves every machine's records into one folder for `tidal check`. The files are numbered
        anew, because a replacement counts from 0 again. Its address sorts after the old one."""
        boot, counts = self.folder / f"boot-{len(self.horizons)}", Counter()
        (boot / "records").mkdir(parents=True)
        shutil.copy(self.home(PLANT) / "data/run.json", boot)
        for file in sorted(self.folder.glob("machines/*/data/records/*")):
            writer = file.name.partition(".")[0]
            shutil.move(file, boot / f"records/{writer}.{counts[writer]:06}.rec")
            counts[writer] += 1
        return boot

    def nodes_of(self, machine):
        return self.replicas_on(machine[1]) if machine[0] == "host" else [machine]

    def _parents(self):
        return [service.pid for service in self.services.values()]

    def data_folder(self, node):
        machine = ("host", self.hosts_of(node[1])[node[2]]) if node[0] == "turbine" else node
        return self.home(machine) / "data" / self._data_name(node)
