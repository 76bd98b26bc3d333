"""Notes which cores each node is on, about once a cycle, because late replicas are moved."""

import bisect
import contextlib
import math
import multiprocessing
import os
import time
from itertools import pairwise

from farm import host_of, node_of, stat_fields
from witness import STALL_S

PERIOD_S = 0.01
SETTLING_S = 1  # for a new process to take its name, start its threads and raise their priority
PROCESSOR = 36  # among a thread's stat_fields


class Whereabouts:
    """Made before any thread, because it forks. It follows the audit's grandchildren."""

    def __init__(self):
        self._pipe, far_end = multiprocessing.Pipe()
        multiprocessing.Process(target=follow, args=[os.getpid(), far_end], daemon=True).start()

    def finish(self):
        """Each node and any host of it, with its stays as [first seen, last seen, cores]."""
        self._pipe.send(None)
        return self._pipe.recv()


def may_use_real_time():
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
        return True
    return False


def urgent_threads(pid, pinned):
    """Its real-time threads, once it has any. Without that right nothing is pinned: all count."""
    threads = [int(name) for name in os.listdir(f"/proc/{pid}/task")]
    return [one for one in threads if not pinned or os.sched_getparam(one).sched_priority]


def cores_of(threads, pinned, before):
    """A thread that is told to move may be stuck where it was, so a change is looked into."""
    with contextlib.suppress(OSError, IndexError):
        cores = sorted(set().union(*map(os.sched_getaffinity, threads)))
        if pinned and cores != before:
            return sorted({int(stat_fields(one)[PROCESSOR]) for one in threads})
        return cores
    return []


def follow(audit, pipe):
    pinned, first_seen, followed, places = may_use_real_time(), {}, {}, {}
    while not pipe.poll(PERIOD_S):
        pids, now = [int(name) for name in os.listdir("/proc") if name.isdigit()], time.monotonic()
        first_seen = {pid: first_seen.get(pid, now) for pid in pids}
        for pid in (pid for pid in pids if now - first_seen[pid] < SETTLING_S):
            with contextlib.suppress(OSError, IndexError):
                if (node := node_of(pid)) and int(stat_fields(stat_fields(pid)[1])[1]) == audit:
                    node += (host_of(pid),) if node[0] == "turbine" else ()
                    followed[node] = urgent_threads(pid, pinned)
                    if not followed[node] and node[0] != "gateway":
                        first_seen[pid] = now
        for node, threads in followed.items():
            stay = places.setdefault(node, [[now, now, []]])[-1]
            if (cores := cores_of(threads, pinned, stay[2])) == stay[2]:
                stay[1] = now
            else:
                places[node].append([time.monotonic(), now, cores])
    pipe.send(list(places.items()))


def stalls_of(stays, stalls):
    """A stall that began under a node counts until the node was seen elsewhere. One that it moved
    into counts only for as long as it was seen there, and only if that is a stall by itself."""
    for (first, last, cores), (gone, *_) in pairwise([*stays, [math.inf]]):
        for of_core in (stalls[str(core)] for core in cores):
            low, high = (bisect.bisect(of_core, [moment]) for moment in (first, gone))
            yield from ((begin, min(end, gone)) for begin, end in of_core[low:high])
            if low and (end := min(of_core[low - 1][1], last)) - first >= STALL_S:
                yield first, end
