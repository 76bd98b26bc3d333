"""One etcd group as a stand-in for units: no faults at first, then its leader paused and killed.

Prints its figures as JSON, under the names that a drill's report uses.
"""

import argparse
import itertools
import json
import os
import signal
import statistics
import tempfile
import time
import timeit
from contextlib import closing
from pathlib import Path

from bench import usage
from bench.etcd.client import CYCLE_S, Client, cycle_now, keyed, packed, sleep_until, start_of
from bench.etcd.group import Group, Member

FAULT_S = 0.05
WARM_UP_S = 0.5
REST_S = 0.1
CYCLES_CHARGED_TO_A_FAULT = 10  # as in a drill
LAYOUTS = {"packed": packed, "keyed": keyed}


def parse_flags():
    parser = argparse.ArgumentParser(prog="python3 -m bench.etcd", description=__doc__)
    parser.add_argument("--loops", type=int, default=1)
    parser.add_argument("--layout", choices=LAYOUTS, default="packed")
    parser.add_argument("--heartbeat-ms", type=int, default=1)
    parser.add_argument("--election-ms", type=int, default=5)
    parser.add_argument("--real-time", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--duration", type=float, default=10, help="seconds without faults")
    parser.add_argument("--faults", type=int, default=20, help="of each kind")
    return parser.parse_args()


def median_ms(seconds_by_cycle, cycles):
    seconds = [seconds_by_cycle[cycle] for cycle in cycles if cycle in seconds_by_cycle]
    return 1000 * statistics.median(seconds) if seconds else None


def status_call_ms(member):
    """A call that commits nothing: at most this much of a commit is the client's and gRPC's."""
    return 1000 * statistics.median(timeit.repeat(member.status, number=1, repeat=100))


def measure_calm(group, client, duration_s):
    processes = [member.process.pid for member in group.members]
    term = group.term()
    cycles = range(cycle_now() + 1, cycle_now() + 1 + round(duration_s / CYCLE_S))
    etcd_cpu_s, client_cpu_s = usage.cpu_s(processes), time.process_time()
    sleep_until(start_of(cycles.stop + 1))
    missed = client.missed(cycles)
    return {
        "cores": (usage.cpu_s(processes) - etcd_cpu_s) / duration_s,
        "client_cores": (time.process_time() - client_cpu_s) / duration_s,
        "pss_kib": sum(map(usage.pss_kib, processes)),
        "missed_per_million": 1e6 * statistics.mean(missed),
        "worst_gap": max(sum(run) for _, run in itertools.groupby(missed)),
        "needless_elections": group.term() - term,
        "commit_ms_median": median_ms(client.waits_s, cycles),
        "client_delay_ms_median": median_ms(client.delays_s, cycles),
        "status_call_ms_median": status_call_ms(client.preferred),
    }


def inject(group, client, fault, phase_s):
    """Hits the leader of a healthy group, and returns how many cycles that cost."""
    group.settled_leader()
    time.sleep(REST_S)
    leader = client.preferred = group.settled_leader()
    hit = cycle_now() + 2
    sleep_until(start_of(hit) + phase_s)
    fault(leader, FAULT_S)
    sleep_until(start_of(hit + CYCLES_CHARGED_TO_A_FAULT + 1))
    return sum(client.missed(range(hit, hit + CYCLES_CHARGED_TO_A_FAULT)))


def measure(group, flags):
    client = Client(group.members, LAYOUTS[flags.layout](flags.loops))
    client.preferred = group.settled_leader()
    client.start()
    time.sleep(WARM_UP_S)
    client.learn_timeout()
    figures = measure_calm(group, client, flags.duration)
    phases_s = [CYCLE_S * (n + 0.5) / flags.faults for n in range(flags.faults)]
    for name, fault in (("pause", Member.pause_for), ("kill", Member.kill_for)):
        missed = [inject(group, client, fault, phase_s) for phase_s in phases_s]
        figures[f"missed_by_{name}"] = missed
        figures[f"missed_per_{name}"] = statistics.mean(missed) if missed else None
    client.stopping.set()
    client.join()
    return figures


def raise_to_real_time():
    """The client goes above the members, as the plant goes above controllers."""
    try:
        os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(60))
    except PermissionError:
        return False
    return True


def main():
    flags = parse_flags()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so as to clear up
    flags.real_time = flags.real_time and raise_to_real_time()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        group = Group(Path(folder), flags.heartbeat_ms, flags.election_ms, flags.real_time)
        with closing(group):
            print(json.dumps(vars(flags) | measure(group, flags)))


main()
