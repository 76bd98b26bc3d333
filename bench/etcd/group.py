"""Three etcd members on loopback, set up to fail over as fast as etcd can.

Their data is on tmpfs, so that a commit waits for no disk, as Tidal's cycles do not.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import grpc
from etcd3 import etcdrpc

MEMBERS = 3
SETTLE_TIMEOUT_S = 20
# gRPC's default is to leave a restarted member alone for a second or more.
QUICK_RECONNECT = [(f"grpc.{end}_reconnect_backoff_ms", 100) for end in ("initial", "min", "max")]


def own_addresses(port):
    """No other group, and no outgoing connection, takes these."""
    high, low = divmod(os.getpid() % 2**16, 2**8)
    return [f"127.255.{high}.{low}:{port + n}" for n in range(MEMBERS)]


class Member:
    def __init__(self, command, address):
        self.command = command
        channel = grpc.insecure_channel(address, QUICK_RECONNECT)
        self.store = etcdrpc.KVStub(channel)
        self.maintenance = etcdrpc.MaintenanceStub(channel)
        self.start()

    def start(self):
        self.process = subprocess.Popen(self.command, stderr=subprocess.DEVNULL)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def kill_for(self, seconds):
        self.kill()
        time.sleep(seconds)
        self.start()

    def pause_for(self, seconds):
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.process.send_signal(signal.SIGCONT)

    def status(self):
        try:
            return self.maintenance.Status(etcdrpc.StatusRequest(), 1, wait_for_ready=True)
        except grpc.RpcError:
            return None


class Group:
    def __init__(self, folder: Path, heartbeat_ms, election_ms, real_time):
        clients, peers = own_addresses(23790), own_addresses(23800)
        settings = {
            "heartbeat-interval": heartbeat_ms,
            "election-timeout": election_ms,
            "pre-vote": "true",  # a member that returns does not depose a good leader
            "snapshot-count": 200,  # a restarted member has little to replay
            "quota-backend-bytes": 8 << 30,  # compaction costs cycles, so a run goes without
            "max-txn-ops": 100_000,
            "initial-cluster": ",".join(f"{n}=http://{peer}" for n, peer in enumerate(peers)),
            "logger": "zap",
            "log-level": "error",
        }
        launcher = ["setpriv", "--pdeathsig", "KILL"]
        if real_time:
            launcher += ["chrt", "--rr", "50"]
        self.members = []
        for n, (client, peer) in enumerate(zip(clients, peers)):
            own = {
                "name": n,
                "data-dir": folder / str(n),
                "listen-client-urls": f"http://{client}",
                "advertise-client-urls": f"http://{client}",
                "listen-peer-urls": f"http://{peer}",
                "initial-advertise-peer-urls": f"http://{peer}",
            }
            flags = [f"--{name}={value}" for name, value in (settings | own).items()]
            self.members.append(Member([*launcher, "etcd", *flags], client))

    def close(self):
        for member in self.members:
            member.kill()

    def settled_leader(self):
        """Waits until all three name the same leader and have caught up with it."""
        deadline = time.monotonic() + SETTLE_TIMEOUT_S
        while time.monotonic() < deadline:
            statuses = [member.status() for member in self.members]
            if all(statuses) and len({status.leader for status in statuses}) == 1:
                indexes = [status.raftIndex for status in statuses]
                for member, status in zip(self.members, statuses):
                    if status.leader == status.header.member_id and max(indexes) - min(indexes) < 5:
                        return member
            time.sleep(0.02)
        raise RuntimeError(f"etcd had no settled leader for {SETTLE_TIMEOUT_S} s")

    def term(self):
        return self.settled_leader().status().raftTerm
