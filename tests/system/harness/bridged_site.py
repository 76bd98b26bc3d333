"""A site on real interfaces. Each machine has a network namespace, with a veth to the bridge that
stands for each network's switch. The caller must be in a namespace of its own, which gets the
bridges. No namespace has a name or a way out, so none outlives the test."""

import contextlib
import ctypes
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness.launcher import ROOT, Site

Machine = tuple[str, int]

LIBC = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNET = 0x40000000


def ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def checked(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), "cannot change the network namespace")


def this_namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def port_of(machine: Machine, network: int) -> str:
    """The switch's end of the machine's cable."""
    return f"{machine[0]}{machine[1]}-{network}"


def apply_shipped_settings() -> None:
    """Only those that belong to a namespace. The others would change the whole machine."""
    for line in (ROOT / "deploy/sysctl.conf").read_text().splitlines():
        if line.startswith(("net.ipv4.conf.", "net.ipv4.neigh.*.", "net.ipv4.ipfrag_")):
            key, _, value = line.split()
            for file in Path("/proc/sys").glob(key.replace(".", "/")):
                file.write_text(value)


class BridgedSite(Site):
    """Network n is 10.n.0.0/16."""

    def __init__(
        self, tidal: Path, folder: Path, turbines: int, hosts: int, networks: int, **layout: int
    ) -> None:
        subnets = ["10.0", "10.1"][:networks]
        super().__init__(tidal, folder, turbines, hosts, subnets=subnets, **layout)
        self._outside = this_namespace()
        self._namespaces: dict[Machine, int] = {}
        for network in range(networks):
            ip(f"link add switch{network} up type bridge")
            ip(f"address add 10.{network}.0.1/16 dev switch{network}")
        for machine in self.addresses:
            self._plug_in(machine, networks)

    def _plug_in(self, machine: Machine, networks: int) -> None:
        checked(LIBC.unshare(CLONE_NEWNET))
        self._namespaces[machine] = this_namespace()
        outside = f"/proc/{os.getpid()}/fd/{self._outside}"
        for network in range(networks):
            port = port_of(machine, network)
            address = self.addresses[machine].replace("10.0", f"10.{network}", 1)
            with self.inside(machine):
                ip(f"link add eth{network} up type veth peer name {port} netns {outside}")
                ip(f"address add {address}/16 dev eth{network}", "link set lo up")
                apply_shipped_settings()
            ip(f"link set {port} up master switch{network}")

    @contextlib.contextmanager
    def inside(self, machine: Machine) -> Iterator[None]:
        """Moves this thread, and so whatever it starts."""
        checked(LIBC.setns(self._namespaces[machine], CLONE_NEWNET))
        try:
            yield
        finally:
            checked(LIBC.setns(self._outside, CLONE_NEWNET))

    @contextlib.contextmanager
    def unplugged(self, network: int, *machines: Machine) -> Iterator[None]:
        """Takes the carrier from these machines, or else from all."""
        ports = [port_of(machine, network) for machine in machines or self.addresses]
        ip(*(f"link set {port} down" for port in ports))
        try:
            yield
        finally:
            ip(*(f"link set {port} up" for port in ports))

    def limit_rate(self, machine: Machine, mbit_s: float) -> None:
        """On the first network, in each direction, behind a queue of 20 ms."""
        shape = ["root", "tbf", "rate", f"{mbit_s}mbit", "burst", "32k", "latency", "20ms"]
        subprocess.run(["tc", "qdisc", "add", "dev", port_of(machine, 0), *shape], check=True)
        with self.inside(machine):
            subprocess.run(["tc", "qdisc", "add", "dev", "eth0", *shape], check=True)

    def launch(self, machine: Machine, tidal: Path | None = None, **environment: str) -> None:
        with self.inside(machine):
            super().launch(machine, tidal, **environment)
