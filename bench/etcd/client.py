"""Commits one value per loop in every cycle, and fails over as cleverly as a user of etcd could.

A write goes to the leader. If the answer is overdue it is sent again through both other members,
and again at that interval until the cycle ends, because a follower silently loses what it
forwards to a dead leader. Writing a value twice is harmless. A cycle is served if any of its writes
is acknowledged before it ends.
"""

import queue
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import grpc
from etcd3 import etcdrpc

CYCLE_S = 0.010
VALUE = bytes(64)  # a third of the skeleton's datagram
SHORTEST_TIMEOUT_S = 0.001


def start_of(cycle):
    return cycle * CYCLE_S


def cycle_now():
    return int(time.monotonic() / CYCLE_S)


def sleep_until(instant):
    time.sleep(max(instant - time.monotonic(), 0))


def packed(loops):
    """All loops' values under one key: the least work for etcd."""
    request = etcdrpc.PutRequest(key=b"loops", value=VALUE * loops)
    return lambda member, timeout: member.store.Put(request, timeout)


def keyed(loops):
    """A key for each loop, in one transaction."""
    puts = [etcdrpc.PutRequest(key=b"loop/%d" % loop, value=VALUE) for loop in range(loops)]
    request = etcdrpc.TxnRequest(success=[etcdrpc.RequestOp(request_put=put) for put in puts])
    return lambda member, timeout: member.store.Txn(request, timeout)


class Client(threading.Thread):
    def __init__(self, members, write):
        super().__init__(daemon=True)
        self.members = members
        self.write = write
        self.preferred = members[0]
        self.waits_s = {}  # of the served cycles, from their start to the acknowledgement
        self.delays_s = {}  # this client's own part of that: until the first write began
        self.timeout_s = CYCLE_S / 2
        self.callers = ThreadPoolExecutor(max_workers=32)
        self.stopping = threading.Event()

    def run(self):
        cycle = cycle_now()
        while not self.stopping.is_set():
            cycle = max(cycle + 1, cycle_now())
            sleep_until(start_of(cycle))
            self.serve(cycle)

    def serve(self, cycle):
        answers = queue.SimpleQueue()
        self.callers.submit(self.call, self.preferred, cycle, answers)
        while (left_s := start_of(cycle + 1) - time.monotonic()) > 0:
            try:
                self.preferred = answers.get(timeout=min(self.timeout_s, left_s))
                return
            except queue.Empty:
                for member in set(self.members) - {self.preferred}:
                    self.callers.submit(self.call, member, cycle, answers)

    def call(self, member, cycle, answers):
        delay_s = time.monotonic() - start_of(cycle)
        self.delays_s.setdefault(cycle, delay_s)
        with suppress(grpc.RpcError):
            self.write(member, CYCLE_S - delay_s)
            if (wait_s := time.monotonic() - start_of(cycle)) < CYCLE_S:
                self.waits_s.setdefault(cycle, wait_s)
            answers.put(member)

    def learn_timeout(self):
        """The timeout lies above the usual wait, since resending sooner would only add load."""
        waits_s = list(self.waits_s.values())
        if waits_s:
            self.timeout_s = max(1.5 * statistics.median(waits_s), SHORTEST_TIMEOUT_S)

    def missed(self, cycles):
        return [cycle not in self.waits_s for cycle in cycles]
