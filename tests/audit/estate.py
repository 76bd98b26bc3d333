"""A site as docs/operations.md builds it: `tidal init`, and a `tidal host` for each machine.

A machine is ("host", n), ("gateway", n) or ("plant", 0). It has a folder of its own, which stands
for /etc/tidal and /var/lib/tidal. This file does what Ansible and systemd would.
"""

import json
import os
import shutil
import signal
import subprocess
from collections import Counter

from farm import START_LIMIT_S, Farm, send_signal, stat_fields, wait_until

GATEWAYS, PLANT = [("gateway", 0), ("gateway", 1)], ("plant", 0)
NETWORK = "127.77"
MODBUS_PORT = 15020


class Estate(Farm):
    def __init__(self, tidal, folder, turbines, hosts, spares=0):
        super().__init__(tidal, folder, turbines, hosts)
        self.site, self.services = folder / "site", {}
        self.hosts = [("host", number) for number in range(hosts)]
        self.addresses = {host: f"{NETWORK}.1.{host[1] + 1}" for host in self.hosts}
        self.addresses |= {one: f"{NETWORK}.8.{one[1] + 1}" for one in GATEWAYS}
        self.addresses[PLANT] = f"{NETWORK}.9.1"
        words = ["init", self.site, "--turbines", str(turbines), "--data", "data"]
        for machine, address in self.addresses.items():
            words += [f"--{machine[0]}s", address]
        for number in range(hosts, hosts + spares):
            words += ["--spares", self.give_address(("host", number))]
        subprocess.run([tidal, *words], check=True, capture_output=True)
        modbus = f'modbus_port = {MODBUS_PORT}\nmodbus_writes_as = "scada"\n'
        self.edit_config("[[gateway]]\n", f"[[gateway]]\n{modbus}")
        os.environ["SSL_CERT_FILE"] = str(self.site / "authority.crt")

    def give_address(self, host):
        return self.addresses.setdefault(host, f"{NETWORK}.1.{host[1] + 1}")

    def edit_config(self, old="", new=""):
        config = self.site / "array.toml"
        config.write_text(config.read_text().replace(old, new, 1))
        subprocess.run([self.tidal, "init", self.site], check=True, capture_output=True)
        self.access = json.loads((self.site / "access.json").read_text())
        self.access["modbus_port"] = MODBUS_PORT

    def move_gateways(self, addresses):
        """Where they serve operators. Each then needs a new certificate."""
        for gateway, new in zip(GATEWAYS, addresses):
            old = self.addresses[gateway]
            (self.site / "machines" / old / "gateway.pem").unlink()
            self.edit_config(f'http_address = "{old}"', f'http_address = "{new}"')

    def command(self, *words, tidal=None):
        """An engineer's, with the site token."""
        return [tidal or self.tidal, *map(str, words), "--dir", self.site]

    def status_of(self, *words):
        with open(self.folder / "commands.log", "a") as log:
            return subprocess.run(self.command(*words), stdout=log, stderr=log).returncode

    def home(self, machine):
        return self.folder / "machines" / self.addresses[machine]

    def log(self, machine):
        return (self.home(machine) / "log").read_text()

    def deploy(self, machine):
        source = self.site / "machines" / self.addresses[machine]
        shutil.copytree(source, self.home(machine), dirs_exist_ok=True)
        (self.home(machine) / "runtime").mkdir(exist_ok=True)

    def launch(self, machine, tidal=None, **environment):
        home = self.home(machine)
        words = ["host", "--config", home / "array.toml", f"--{machine[0]}", str(machine[1])]
        environment |= os.environ | {"RUNTIME_DIRECTORY": str(home / "runtime")}
        with open(home / "log", "a") as log:
            self.services[machine] = subprocess.Popen(
                [tidal or self.tidal, *words], stdout=log, stderr=log, env=environment
            )
        (home / "pid").write_text(str(self.services[machine].pid))

    def processes_of(self, *machines):
        """Their supervisors first."""
        parents = [self.services[machine].pid for machine in machines]
        everyone = (int(name) for name in os.listdir("/proc") if name.isdigit())
        return parents + [pid for pid in everyone if int(stat_fields(pid)[1]) in parents]

    def kill(self, *machines):
        pids = self.processes_of(*machines)
        send_signal(pids, signal.SIGKILL)
        self.halt(*machines)
        wait_until(lambda: all(stat_fields(pid)[0] in "XZ" for pid in pids), START_LIMIT_S)

    def halt(self, *machines):
        """Returns their exit statuses."""
        services = [self.services.pop(machine) for machine in machines]
        for service in services:
            service.terminate()
        return [service.wait(START_LIMIT_S) for service in services]

    def reload(self, machine, keyring):
        """Whether the machine took it. Either way it says something."""
        said = self.log(machine)
        (self.home(machine) / "keyring").write_bytes(keyring)
        self.services[machine].send_signal(signal.SIGHUP)
        wait_until(lambda: self.log(machine) != said, START_LIMIT_S)
        in_force = self.home(machine) / "runtime/keyring"
        return wait_until(lambda: in_force.read_bytes() == keyring, 0.1)

    def start(self, **environment):
        self.horizons.append(0)
        for machine in self.addresses:
            self.deploy(machine)
            self.launch(machine, **environment)

    def stop(self):
        return self.halt(*self.services)

    def gather_records(self):
        """A host that was replaced has a higher address, and numbers its files anew."""
        life, counts = self.folder / f"life-{len(self.horizons)}", Counter()
        (life / "records").mkdir(parents=True)
        shutil.copy(self.home(PLANT) / "data/run.json", life)
        for file in sorted(self.folder.glob("machines/*/data/records/*")):
            writer = file.name.partition(".")[0]
            shutil.move(file, life / f"records/{writer}.{counts[writer]:06}.rec")
            counts[writer] += 1
        return life

    def nodes_of(self, machine):
        return self.replicas_on(machine[1]) if machine[0] == "host" else [machine]

    def _parents(self):
        return [service.pid for service in self.services.values()]

    def data_folder(self, node):
        machine = ("host", self.hosts_of(node[1])[node[2]]) if node[0] == "turbine" else node
        return self.home(machine) / "data" / super().data_folder(node).name
