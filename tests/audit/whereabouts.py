"""Notes which cores each node may run on, ten times a second, because late replicas are moved."""

import bisect
import contextlib
import multiprocessing
import os
import time

from farm import node_of, stat_fields

PERIOD_S = 0.1
SETTLING_S = 1  # for a new process to take its name, start its threads and raise their priority


class Whereabouts:
    """Made before any thread, because it forks. It follows the audit's grandchildren."""

    def __init__(self):
        self._pipe, far_end = multiprocessing.Pipe()
        multiprocessing.Process(target=follow, args=[os.getpid(), far_end], daemon=True).start()

    def finish(self):
        """Each node, with the [time, cores] at which it was first seen in each new place."""
        self._pipe.send(None)
        return self._pipe.recv()


def urgent_threads(pid):
    """Its real-time threads, or all its threads if it has none."""
    threads = [int(name) for name in os.listdir(f"/proc/{pid}/task")]
    return [one for one in threads if os.sched_getscheduler(one) != os.SCHED_OTHER] or threads


def follow(audit, pipe):
    first_seen, followed, places = {}, {}, {}
    while not pipe.poll(PERIOD_S):
        pids, now = [int(name) for name in os.listdir("/proc") if name.isdigit()], time.monotonic()
        first_seen = {pid: first_seen.get(pid, now) for pid in pids}
        followed = {pid: followed[pid] for pid in pids if pid in followed}
        for pid in pids:
            with contextlib.suppress(OSError):
                if now - first_seen[pid] < SETTLING_S and (node := node_of(pid)):
                    if int(stat_fields(stat_fields(pid)[1])[1]) == audit:
                        followed[pid] = node, urgent_threads(pid)
                if pid in followed:
                    node, threads = followed[pid]
                    cores = sorted(set().union(*map(os.sched_getaffinity, threads)))
                    if cores != places.setdefault(node, [[0, []]])[-1][1]:
                        places[node].append([time.monotonic(), cores])
    pipe.send(list(places.items()))


def stalls_of(places, stalls):
    """Those of a core on which the node was last seen before they began."""
    times = [seen for seen, _ in places]
    for core in {core for _, cores in places for core in cores}:
        for begin, end in stalls[str(core)]:
            if core in places[bisect.bisect(times, begin) - 1][1]:
                yield begin, end
