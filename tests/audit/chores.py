"""An engineer's chores from docs/operations.md, done under load and with things going wrong."""

import contextlib
import json
import re
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from estate import GATEWAYS
from farm import START_LIMIT_S, send_signal, wait_until
from faults import RECOVERY_LIMIT_S, Saboteur
from probes import eventually

# `tidal upgrade` runs this for each machine, and so hands the restart back to the audit.
ASK_FOR_RESTART = 'echo "restart $TIDAL_ROLE $TIDAL_INDEX"; read status; exit $status'
TIME_TO_JOIN_S = 1  # a replica that is let in needs a tenth of this


def another_build(tidal, folder):
    """The same programs under other names: a build is named for its ELF build id."""
    folder.mkdir()
    for program in [tidal, *tidal.parent.glob("tidal-*")]:
        content = bytearray(program.read_bytes())
        content[content.index(b"\x14\0\0\0\x03\0\0\0GNU\0") + 12] ^= 0xFF
        (folder / program.name).write_bytes(content)
        shutil.copymode(program, folder / program.name)
    return folder / "tidal"


def name_of(tidal):
    version = subprocess.check_output([tidal.with_name("tidal-controller"), "--version"])
    return json.loads(version)["name"]


class Engineer(Saboteur):
    def __init__(self, farm, clients, seed):
        super().__init__(farm, clients, seed)
        self.planned = []  # when no cycle may be missed
        self.halts_for_stops = []  # each from when the last host's turn began
        self._old_keyrings = {one: (farm.home(one) / "keyring").read_bytes() for one in farm.hosts}
        self._other_law = farm.tidal.parent / "own_law/tidal"
        if not self._other_law.exists():
            self.skipped.append(f"incompatible builds: there is no {self._other_law}")

    def _expect(self, holds, finding):
        if not holds:
            self.findings.append(finding)

    def _hosts_shown(self):
        return eventually(lambda: self.clients.read("/hosts", 1), "the hosts")["hosts"]

    @contextlib.contextmanager
    def _at_no_cost(self, name):
        begin = time.monotonic()
        yield
        self.planned.append({"name": name, "begin": begin, "end": time.monotonic()})
        print(f"{time.monotonic() - begin:8.1f} s {name}", flush=True)

    def _restart(self, machine, tidal):
        """Notes the fault, and leaves it to `tidal upgrade` to wait until that has healed."""
        if machine[0] == "host":
            leading = self._hosts_shown()[machine[1]]["leading"]
            self._expect(not leading, f"{machine} is restarted as a leader")
        fault = {"name": "upgrade", "nodes": self.farm.nodes_of(machine), "kills": True}
        fault["begin"] = time.monotonic()
        self._expect(self.farm.halt(machine) == [0], f"{machine} fails on SIGTERM")
        self.farm.launch(machine, tidal)
        self.faults.append(fault | dict.fromkeys(["end", "healed"], time.monotonic()))

    def _upgrade(self, tidal, trouble_at=None):
        """Returns the exit status, and the machines that it asked to have restarted. It must halt
        if a turbine stops, and is then run again. The stop is judged like any other."""
        words = ["upgrade", "--config", self.farm.site / "array.toml", "--restart", ASK_FOR_RESTART]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        asked, line, turns = [], "", [time.monotonic()]
        with subprocess.Popen(self.farm.command(*words, tidal=tidal), text=True, **pipes) as run:
            for line in run.stdout:
                if ask := re.match(r"restart (\w+) (\d+)", line):
                    asked.append((ask[1], int(ask[2])))
                    if asked[-1] != trouble_at:
                        self._restart(asked[-1], tidal)
                    print(int(asked[-1] == trouble_at), file=run.stdin, flush=True)
                elif line.startswith("upgraded"):
                    turns.append(time.monotonic())
                elif "a turbine has stopped meanwhile" in line:
                    self.halts_for_stops.append((turns[-2], time.monotonic()))
                    break
        if "a turbine has stopped meanwhile" not in line or run.returncode != 1:
            return run.returncode, asked
        status, rest = self._upgrade(tidal, trouble_at)
        return status, asked + rest

    def upgrade(self):
        """It fails at the second host, and is run again. The roll back, too, ends at that host,
        so that all later chores meet a site of two builds."""
        farm, newer = self.farm, another_build(self.farm.tidal, self.farm.folder / "newer")
        first, second, *rest = farm.hosts
        runs = [  # the build, where its restart fails, what it does, and the two hosts' builds then
            (self._other_law, first, (1, []), [farm.tidal, farm.tidal]),
            (newer, second, (1, [first, second]), [newer, farm.tidal]),
            (newer, None, (0, [second, *rest, *GATEWAYS]), [newer, newer]),
            (farm.tidal, second, (1, [first, second]), [farm.tidal, newer]),
        ]
        with self._at_no_cost("upgrade and roll back"):
            for tidal, trouble_at, expected, builds in (run for run in runs if run[0].exists()):
                outcome = self._upgrade(tidal, trouble_at)
                self._expect(outcome == expected, f"{tidal} upgrades with {outcome}")
                hosts = self._hosts_shown()
                drained = [("host", host["host"]) for host in hosts if host["drained"]]
                self._expect(drained == [second] * (trouble_at == second), f"drained: {drained}")
                for host, build in zip(hosts, builds):
                    self._expect(host["builds"] == [name_of(build)], f"{host} is not of {build}")
            self._expect(farm.status_of("undrain", second[1]) == 0, "an undrain fails")

    def _next_keyrings(self):
        self._expect(self.farm.status_of("keys", "rotate") == 0, "`tidal keys rotate` fails")
        folders = {one: self.farm.site / "machines" / at for one, at in self.farm.addresses.items()}
        return {one: (folder / "keyring").read_bytes() for one, folder in folders.items()}

    def rotate_keys(self):
        """Half of the machines take each step first. Then a host's controllers are killed."""
        farm, (host, other) = self.farm, self.farm.hosts[:2]
        steps = [self._next_keyrings() for _ in range(3)]
        for what, keyring in {
            "is damaged": steps[0][host][:-1] + bytes([steps[0][host][-1] ^ 1]),
            "is another machine's": steps[0][other],
            "skips a step": steps[1][host],
        }.items():
            self._expect(not farm.reload(host, keyring), f"a keyring that {what} is taken")
        self._expect(farm.reload(host, steps[0][host]), "a sound keyring is refused")
        self._expect(not farm.reload(host, steps[1][host]), "a host sends with a key that none has")
        for number, keyrings in enumerate(steps, 1):
            nodes = [node for machine in keyrings for node in farm.nodes_of(machine)]
            pids, machines = farm.pids(nodes), self._random.sample(list(keyrings), len(keyrings))
            with self._at_no_cost(f"step {number} to new keys"):
                for half in (machines[::2], machines[1::2]):
                    with ThreadPoolExecutor(len(half)) as pool:
                        taken = pool.map(farm.reload, half, map(keyrings.get, half))
                    self._expect(all(taken), f"one of {half} refuses step {number}")
            self._expect(farm.pids(nodes) == pids, f"step {number} restarts a process")
            self._kill(f"kill a host after step {number}", self._hosts(1))

    def _stays_out(self, host, tidal):
        self.farm.launch(host, tidal)
        return not wait_until(lambda: self._hosts_shown()[host[1]]["whole"], TIME_TO_JOIN_S)

    def replace_a_host(self):
        """Before the new machine comes, the old one tries to return as it must not."""
        farm, host = self.farm, ("host", self.farm.hosts_of(self._hottest)[0])
        nodes, keyring = farm.nodes_of(host), farm.home(host) / "keyring"
        with self._episode("replace a dead host", nodes, kills=True):
            send_signal([*farm.pids(nodes), farm.services[host].pid], signal.SIGKILL)
            farm.halt(host)
            self._expect(farm.status_of("drain", host[1]) == 0, "a dead host cannot be drained")
            wait_until(lambda: not self._hosts_shown()[host[1]]["whole"], RECOVERY_LIMIT_S)
            if self._other_law.exists():
                self._expect(self._stays_out(host, self._other_law), "another law is admitted")
                farm.halt(host)
            keyring.write_bytes(self._old_keyrings[host])
            self._expect(self._stays_out(host, farm.tidal), "a key that was rotated away works")
            wait_until(lambda: farm.services[host].poll() is not None, START_LIMIT_S)
            refused = farm.halt(host) == [1] and "keys differ" in farm.log(host)
            self._expect(refused, "a machine with old keys does not say so and exit with 1")
            old = farm.addresses[host]
            farm.addresses[host] = old.replace(".1.", ".2.", 1)
            farm.edit_config(f'"{old}"', f'"{farm.addresses[host]}"')
            farm.deploy(host)
            farm.launch(host)
            for verb in ("wait", "undrain"):
                self._expect(farm.status_of(verb, host[1]) == 0, f"{verb} fails for a new machine")
