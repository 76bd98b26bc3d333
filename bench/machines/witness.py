#!/usr/bin/env python3
"""Notes whatever holds this machine up, beside an array, as JSON lines until SIGTERM.

Each row is a hold-up, from `from_s` until `until_s` on this machine's monotonic clock:

  core      a sleeper above every node's priority woke late: the machine withheld that core
  ordinary  a sleeper of ordinary priority woke late, as a network tunnel's process would have
  network   a probe from `peer` took that much longer than the quickest lately
  disk      a sync took that long

Once a second it also counts the probes' round trips, and the time that a hypervisor has stolen.
"""

import argparse
import collections
import itertools
import json
import multiprocessing
import os
import signal
import socket
import struct
import tempfile
import time

PRIORITY = 90
NAP_S = 0.001
HOLD_UP_S = 0.002
PROBE_PERIOD_S = 0.003
PROBE_PORT = 9900
SYNC_PERIOD_S = 0.1
SO_TIMESTAMPNS = 35  # Linux's; Python has no name for it
PROBE = struct.Struct("dd")  # when it was sent, and the last trip the other way
TIMESPEC = struct.Struct("ll")


def note(**row):
    os.write(1, f"{json.dumps(row)}\n".encode())


def note_if_long(kind, length_s, until_s, **where):
    if length_s > HOLD_UP_S:
        note(kind=kind, from_s=round(until_s - length_s, 4), until_s=round(until_s, 4), **where)


def outrank_nodes():
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(PRIORITY))


def sleep_on(kind, **where):
    while True:
        due_s = time.monotonic() + NAP_S
        time.sleep(NAP_S)
        now_s = time.monotonic()
        note_if_long(kind, now_s - due_s, now_s, **where)


def watch_core(core):
    os.sched_setaffinity(0, {core})
    outrank_nodes()
    sleep_on("core", core=core)


def watch_disk(folder):
    with tempfile.TemporaryFile(dir=folder) as file:
        while True:
            time.sleep(SYNC_PERIOD_S)
            began_s = time.monotonic()
            os.pwrite(file.fileno(), b"probe", 0)
            os.fdatasync(file)
            now_s = time.monotonic()
            note_if_long("disk", now_s - began_s, now_s)


def stolen_s():
    with open("/proc/stat") as totals:
        return int(totals.readline().split()[8]) / os.sysconf("SC_CLK_TCK")


def arrivals(port):
    """Timed by the kernel, so that this process's own lateness is not blamed on the network."""
    while True:
        try:
            probe, extras, _, (peer, _) = port.recvmsg(PROBE.size, 64, socket.MSG_DONTWAIT)
        except BlockingIOError:
            return
        seconds, nanoseconds = TIMESPEC.unpack(extras[0][2])
        yield peer, seconds + nanoseconds / 1e9, *PROBE.unpack(probe)


def watch_network(peers):
    """A trip is read from two wall clocks. Their offset drops out of a difference, or a sum."""
    outrank_nodes()
    port = socket.socket(type=socket.SOCK_DGRAM)
    port.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    port.bind(("", PROBE_PORT))
    per_second = round(1 / PROBE_PERIOD_S)
    trips = {peer: collections.deque(maxlen=per_second) for peer in peers}
    round_trips_us = collections.Counter()
    for count in itertools.count(1):
        time.sleep(PROBE_PERIOD_S)
        for peer, arrived_s, sent_s, trip_there_s in arrivals(port):
            trips[peer].append(trip_s := arrived_s - sent_s)
            until_s = arrived_s - time.time() + time.monotonic()
            note_if_long("network", trip_s - min(trips[peer]), until_s, peer=peer)
            if trip_there_s:
                round_trips_us[int(round(1e6 * (trip_there_s + trip_s), -2))] += 1
        for peer, lately in trips.items():
            port.sendto(PROBE.pack(time.time(), lately[-1] if lately else 0), (peer, PROBE_PORT))
        if count % per_second == 0:
            note(round_trips_us=round_trips_us, stolen_s=stolen_s(), at_s=time.monotonic())
            round_trips_us.clear()


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--peers", nargs="+", required=True, metavar="IP", help="other witnesses")
    parser.add_argument("--data", required=True, help="a folder on the array's disk")
    flags = parser.parse_args()

    posts = [(watch_core, core) for core in os.sched_getaffinity(0)]
    posts += [(sleep_on, "ordinary"), (watch_network, flags.peers), (watch_disk, flags.data)]
    for watch, subject in posts:
        multiprocessing.Process(target=watch, args=[subject], daemon=True).start()
    signal.pthread_sigmask(signal.SIG_BLOCK, endings := {signal.SIGTERM, signal.SIGINT})
    signal.sigwait(endings)


if __name__ == "__main__":
    main()
