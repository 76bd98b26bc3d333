"""The stall detector. A machine that withholds a core fails the replicas on that core, and the judge
must be able to tell that from a fault of Tidal's.

On each core, a process above every node's priority sleeps for a millisecond at a time, and notes
when it wakes late. `StallDetector` runs those beside an array on this machine, and also notes which
cores each node is on. For an array on separate machines, run this beside each host and plant:

    python3 -m harness.stalls --peers IP... --data FOLDER

It then prints a JSON line for each stall, from `from_s` until `until_s` on the monotonic clock:

  core      the machine withheld that core
  ordinary  a sleeper of ordinary priority woke late, as a network tunnel's process would have
  network   a probe from `peer` took that much longer than the quickest recent one
  disk      a sync took that long

Once a second it also prints the probes' round trips, and the time that a hypervisor has stolen.
"""

import argparse
import collections
import contextlib
import itertools
import json
import math
import multiprocessing
import os
import signal
import socket
import struct
import tempfile
import time

from harness.launcher import all_pids, host_of, node_of, stat_fields

PRIORITY = 90
SLEEP_S = 0.001
STALL_S = 0.002
LONG_STALL_S = 0.005
PLACEMENT_PERIOD_S = 0.01
STEAL_PERIOD_S = 0.1
SETTLING_S = 1  # for a new process to take its title, start its threads and raise their priority
PROCESSOR = 36  # the index in stat_fields of the core that a thread last ran on
PROBE_PERIOD_S = 0.003
PROBE_PORT = 9900
SYNC_PERIOD_S = 0.1
SO_TIMESTAMPNS = 35  # Linux's; Python has no name for it
PROBE = struct.Struct("dd")  # when it was sent, and the last trip the other way
TIMESPEC = struct.Struct("ll")


def raise_priority():
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(PRIORITY))


def lower_priority():
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))


def late_wakes(has_ended=lambda: False):
    """Yields (fell asleep, woke) for each sleep that ended over STALL_S late."""
    before = time.monotonic()
    while not has_ended():
        time.sleep(SLEEP_S)
        now = time.monotonic()
        if now - before > SLEEP_S + STALL_S:
            yield before, now
        before = now


class StallDetector:
    """Forks, so it must be made before any thread. It follows this process's grandchildren."""

    def __init__(self, follows_nodes=True):
        self._ended, self._parent = multiprocessing.RawValue("b", 0), os.getpid()
        self._sleepers = {core: self._fork(stalls_on, core) for core in os.sched_getaffinity(0)}
        self._tracker = self._fork(track_placements if follows_nodes else lambda *_: [], self._parent)
        self._steal_reader = self._fork(steals_on, list(self._sleepers))
        self._began, self._stolen = time.monotonic(), stolen_s_by_core()

    def _fork(self, job, argument):
        def run():
            near_end.close()
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            far_end.send(job(argument, lambda: self._ended.value or os.getppid() != self._parent))

        near_end, far_end = multiprocessing.Pipe()
        multiprocessing.Process(target=run, daemon=True).start()
        far_end.close()
        return near_end

    def finish(self):
        """`stalls` has each core's as [begin, end], and `steals` the spans in which its steal time
        rose. `cores` has each node, followed by its host if it is a replica, with its placements
        as [first seen, last seen, cores]. `steal_percent` is the mean of the cores that nodes were
        pinned to, or else of all."""
        self._ended.value = 1
        stalls = {str(core): pipe.recv() for core, pipe in self._sleepers.items()}
        placed, steals = self._tracker.recv(), self._steal_reader.recv()
        pinned = {cores[0] for _, stays in placed for *_, cores in stays if len(cores) == 1}
        cores, stolen = pinned or self._sleepers.keys(), stolen_s_by_core()
        mean_s = sum(stolen[core] - self._stolen[core] for core in cores) / len(cores)
        percent = 100 * mean_s / (time.monotonic() - self._began)
        return {"stalls": stalls, "steals": steals, "cores": placed, "steal_percent": percent}

    def long_stalls(self):
        """Finishes, and gives those of LONG_STALL_S on any core."""
        stalls = itertools.chain(*self.finish()["stalls"].values())
        return sorted([begin, end] for begin, end in stalls if end - begin > LONG_STALL_S)


class StallWitness:
    """The same sleepers, for a test that asks as it goes along. Forks, as the detector does."""

    def __init__(self, shortest_s):
        self._notes, self._stalls = multiprocessing.SimpleQueue(), []
        self._sleepers = [
            multiprocessing.Process(target=self._sleep_on, args=[core, shortest_s], daemon=True)
            for core in os.sched_getaffinity(0)
        ]
        self._parent = os.getpid()
        for sleeper in self._sleepers:
            sleeper.start()

    def _sleep_on(self, core, shortest_s):
        os.sched_setaffinity(0, {core})
        raise_priority()
        for begin, end in late_wakes(lambda: os.getppid() != self._parent):
            if end - begin > SLEEP_S + shortest_s:
                self._notes.put([begin + SLEEP_S, end])

    def lengths_s(self, since=0.0, until=math.inf):
        """Of the stalls in that span. Those that overlap, on different cores, count as one."""
        while not self._notes.empty():
            self._stalls.append(self._notes.get())
        merged = []
        for begin, end in sorted(self._stalls):
            if merged and begin < merged[-1][1]:
                merged[-1][1] = max(merged[-1][1], end)
            else:
                merged.append([begin, end])
        lengths = (min(end, until) - max(begin, since) for begin, end in merged)
        return [round(length, 3) for length in lengths if length > 0]

    def stop(self):
        for sleeper in self._sleepers:
            sleeper.kill()
            sleeper.join()


def stolen_s_by_core():
    with open("/proc/stat") as totals:
        rows = [line.split() for line in totals if line.startswith("cpu")][1:]
    return {int(row[0][3:]): int(row[8]) / os.sysconf("SC_CLK_TCK") for row in rows}


def steals_on(cores, has_ended):
    steals = {str(core): [] for core in cores}
    since, before = time.monotonic(), stolen_s_by_core()
    while not has_ended():
        time.sleep(STEAL_PERIOD_S)
        began, stolen = time.monotonic(), stolen_s_by_core()
        for core in (core for core in cores if stolen[core] > before[core]):
            steals[str(core)].append([since, time.monotonic()])
        since, before = began, stolen
    return steals


def stalls_on(core, has_ended):
    os.sched_setaffinity(0, {core})
    with contextlib.suppress(PermissionError):
        raise_priority()
    stalls = list(map(list, late_wakes(has_ended)))
    lower_priority()
    return stalls


def may_use_real_time():
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        lower_priority()
        return True
    return False


def real_time_threads(pid, pinned):
    """Without the right to real-time priority nothing is pinned, and all threads count."""
    threads = [int(name) for name in os.listdir(f"/proc/{pid}/task")]
    return [one for one in threads if not pinned or os.sched_getparam(one).sched_priority]


def cores_of(threads, pinned, before):
    """A thread whose affinity has changed may still be stuck on its old core, so after a change
    this asks where the threads really are."""
    with contextlib.suppress(OSError, IndexError):
        cores = sorted(set().union(*map(os.sched_getaffinity, threads)))
        if pinned and cores != before:
            return sorted({int(stat_fields(one)[PROCESSOR]) for one in threads})
        return cores
    return []


def track_placements(grandparent, has_ended):
    """Looks about once a cycle, because a replica that is late moves to another core."""
    pinned, first_seen, followed, by_node = may_use_real_time(), {}, {}, {}
    while not has_ended():
        time.sleep(PLACEMENT_PERIOD_S)
        pids, now = all_pids(), time.monotonic()
        first_seen = {pid: first_seen.get(pid, now) for pid in pids}
        for pid in (pid for pid in pids if now - first_seen[pid] < SETTLING_S):
            with contextlib.suppress(OSError, IndexError):
                if (node := node_of(pid)) and int(
                    stat_fields(stat_fields(pid)[1])[1]
                ) == grandparent:
                    node += (host_of(pid),) if node[0] == "turbine" else ()
                    followed[node] = real_time_threads(pid, pinned)
                    if not followed[node] and node[0] != "gateway":
                        first_seen[pid] = now
        for node, threads in followed.items():
            placement = by_node.setdefault(node, [[now, now, []]])[-1]
            if (cores := cores_of(threads, pinned, placement[2])) == placement[2]:
                placement[1] = now
            else:
                by_node[node].append([time.monotonic(), now, cores])
    return [[list(node), placements] for node, placements in by_node.items()]


def note(**row):
    os.write(1, f"{json.dumps(row)}\n".encode())


def note_if_long(kind, length_s, until_s, **where):
    if length_s > STALL_S:
        note(kind=kind, from_s=round(until_s - length_s, 4), until_s=round(until_s, 4), **where)


def sleep_on(kind, **where):
    for before, now in late_wakes():
        note_if_long(kind, now - before - SLEEP_S, now, **where)


def watch_core(core):
    os.sched_setaffinity(0, {core})
    raise_priority()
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
    """The kernel's timestamps keep this process's own lateness from being blamed on the network."""
    while True:
        try:
            probe, extras, _, (peer, _) = port.recvmsg(PROBE.size, 64, socket.MSG_DONTWAIT)
        except BlockingIOError:
            return
        seconds, nanoseconds = TIMESPEC.unpack(extras[0][2])
        yield peer, seconds + nanoseconds / 1e9, *PROBE.unpack(probe)


def watch_network(peers):
    """A one-way trip is read from two wall clocks. Their offset cancels in the difference of two
    trips, and in the sum of a round trip."""
    raise_priority()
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
        for peer, recent in trips.items():
            port.sendto(PROBE.pack(time.time(), recent[-1] if recent else 0), (peer, PROBE_PORT))
        if count % per_second == 0:
            note(round_trips_us=round_trips_us, stolen_s=stolen_s(), at_s=time.monotonic())
            round_trips_us.clear()


def main():
    parser = argparse.ArgumentParser(description="Prints this machine's stalls until SIGTERM.")
    parser.add_argument("--peers", nargs="+", required=True, metavar="IP", help="other detectors")
    parser.add_argument("--data", required=True, help="a folder on the array's disk")
    flags = parser.parse_args()

    watches = [(watch_core, core) for core in os.sched_getaffinity(0)]
    watches += [(sleep_on, "ordinary"), (watch_network, flags.peers), (watch_disk, flags.data)]
    for watch, subject in watches:
        multiprocessing.Process(target=watch, args=[subject], daemon=True).start()
    signal.pthread_sigmask(signal.SIG_BLOCK, endings := {signal.SIGTERM, signal.SIGINT})
    signal.sigwait(endings)


if __name__ == "__main__":
    main()
