"""The parts of the benchmark, and how each is run to get its figures."""

import json
import re
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any, Callable

from bench import usage

ROOT = Path(__file__).resolve().parent.parent
MEMORY_SAMPLES = 20
ENDURANCE_S = 600
FULL_TURBINES = 400
LARGE_FARM = "bench/scenarios/large-farm.toml"
LARGE = 1.5  # twice the full array is more than 32 cores carry
LONGEST_ETCD_CALM_S = 30  # it keeps every value that it is given, in memory


@dataclass(frozen=True)
class Setting:
    programs: Path
    turbines: int
    duration_s: int  # of the parts that have no faults
    soak_s: int
    etcd_faults: int
    seed: int | None = None  # in place of each scenario's own


class RunFailed(Exception):
    pass


def size_flags(turbines):
    return ["--turbines", turbines, "--hosts", max(turbines // 10, 6)]


def output_of(*command):
    run = subprocess.run(list(map(str, command)), cwd=ROOT, capture_output=True, text=True)
    if run.returncode != 0:
        raise RunFailed(run.stdout + run.stderr)
    return run.stdout


@contextmanager
def seeded(scenario: Path, seed: int | None) -> Iterator[Path]:
    """The copy lies beside the scenario, because a library's path counts from there."""
    if seed is None:
        yield scenario
        return
    with tempfile.NamedTemporaryFile("w", dir=scenario.parent, prefix=".seeded-") as copy:
        copy.write(re.sub(r"(?m)^seed = .*", f"seed = {seed}", scenario.read_text()))
        copy.flush()
        yield Path(copy.name)


def judged(setting, verb, scenario, *flags, watch=lambda process: {}):
    """A run that broke a promise still has figures, and they count."""
    with (
        tempfile.TemporaryDirectory(prefix="tidal-bench-") as out,
        seeded(ROOT / scenario, setting.seed) as file,
    ):
        command = [setting.programs / "tidal", verb, file, "--out", out, *flags]
        with subprocess.Popen(
            list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as process:
            seen = watch(process)
            output = process.communicate()[0]
        ended = {"output": output, "exit_status": process.returncode}
        report = Path(out, "report.json")
        if not report.exists():
            raise RunFailed(output)
        return json.loads(report.read_text()) | seen | ended


def drill(scenario, setting):
    return judged(setting, "drill", scenario, *size_flags(setting.turbines))


def own_array(scenario: str, setting: Setting) -> dict[str, int]:
    """A scenario's own array, which shrinks with the benchmark but keeps its hosts."""
    array = tomllib.loads((ROOT / scenario).read_text())["array"]
    return array | {"turbines": max(array["turbines"] * setting.turbines // FULL_TURBINES, 1)}


def own_drill(scenario: str, setting: Setting, *flags: object) -> dict[str, Any]:
    turbines = own_array(scenario, setting)["turbines"]
    return judged(setting, "drill", scenario, "--turbines", turbines, *flags)


def own_calm(scenario: str, setting: Setting) -> dict[str, Any]:
    return own_drill(scenario, setting, "--duration", setting.duration_s)


def own_skeleton(scenario: str, setting: Setting) -> dict[str, Any]:
    flags = ["--duration", setting.duration_s]
    for key, value in own_array(scenario, setting).items():
        flags += [f"--{key.replace('_', '-')}", value]
    return json.loads(output_of(setting.programs / "tidal-skeleton", *flags))


def outage(scenario, verb, horizon, setting):
    """A simulation is always at full size. A resized drill has no [expect] limits to meet."""
    resized = verb == "drill" and setting.turbines != FULL_TURBINES
    flags = size_flags(setting.turbines) if resized else []
    figures = judged(setting, verb, scenario, "--horizon", horizon, *flags)
    return figures if resized else figures | {"met": int(figures["exit_status"] in (0, 3))}


def calm(setting, scale=1):
    flags = [*size_flags(round(setting.turbines * scale)), "--duration", setting.duration_s]
    return judged(setting, "drill", "scenarios/calm.toml", *flags)


def endurance(setting):
    return calm(replace(setting, duration_s=ENDURANCE_S))


def watch_memory(drill_process, duration_s):
    """Follows the controllers that live from the first sample to the last."""
    while (line := drill_process.stdout.readline()) and "were commanded" not in line:
        pass
    began = time.monotonic()
    samples = []
    for n in range(1, MEMORY_SAMPLES):
        time.sleep(max(began + duration_s * n / MEMORY_SAMPLES - time.monotonic(), 0))
        if drill_process.poll() is not None:
            return {}
        samples.append(usage.controllers_pss_kib(drill_process.pid))
    samples = list(filter(None, samples))
    survivors = set.intersection(*map(set, samples)) if samples else set()
    if not survivors:
        return {}
    means = [statistics.mean(sample[process] for process in survivors) for sample in samples]
    # Medians, because everyone's share of the program's pages rises while a host is down.
    quarter = max(len(means) // 4, 1)
    growth_kib = statistics.median(means[-quarter:]) - statistics.median(means[:quarter])
    return {"pss_kib_over_time": means, "pss_growth_kib": growth_kib}


def soak(setting):
    flags = [*size_flags(setting.turbines), "--duration", setting.soak_s]
    watch = partial(watch_memory, duration_s=setting.soak_s)
    return judged(setting, "drill", "bench/scenarios/soak.toml", *flags, watch=watch)


def watched(setting, watchers):
    """`calm`, with readers of one gateway's live stream in place of operators who poll."""
    with tempfile.TemporaryDirectory(prefix="tidal-bench-") as out:
        flags = [*size_flags(setting.turbines), "--duration", setting.duration_s, "--out", out]
        program = setting.programs / "tidal-watchers"
        ages = json.loads(output_of(program, "scenarios/calm.toml", *flags, "--watchers", watchers))
        check = subprocess.run([setting.programs / "tidal", "check", out], capture_output=True)
        if check.returncode not in (0, 1, 3):
            raise RunFailed(check.stderr.decode())
        return json.loads(Path(out, "report.json").read_text()) | ages


def gateways_alone(scenario, setting):
    with tempfile.TemporaryDirectory(prefix="tidal-bench-") as out:
        flags = ["--hosts", 6, "--duration", setting.duration_s, "--out", out]
        return json.loads(output_of(setting.programs / "tidal-gateway-bench", scenario, *flags))


def large_farm(setting):
    return judged(setting, "drill", LARGE_FARM, "--duration", setting.duration_s)


# By the number of turbines. One machine does not carry 2,000 at the usual cycle.
WAITS_CYCLE_MS = {24: 10, 2000: 200}


def waits(turbines, setting):
    cycle_ms = WAITS_CYCLE_MS[turbines]
    flags = ["--programs", setting.programs, "--turbines", turbines, "--cycle-ms", cycle_ms]
    return json.loads(output_of(sys.executable, "-m", "bench.waits", *flags))


def sweep(setting):
    output = output_of(setting.programs / "tidal", "sweep")
    missed = re.findall(r"([\d.]+) cycles missed per leader fault", output)
    return {"missed_per_leader_fault": statistics.mean(map(float, missed)), "output": output}


def growth(setting):
    began = time.monotonic()
    output_of(setting.programs / "tidal", "plan", *size_flags(4000))
    planning_s = time.monotonic() - began
    return judged(setting, "sim", "bench/scenarios/growth.toml") | {"planning_s": planning_s}


def skeleton(setting, scale=1):
    flags = [*size_flags(round(setting.turbines * scale)), "--duration", setting.duration_s]
    return json.loads(output_of(setting.programs / "tidal-skeleton", *flags))


def etcd(setting, flags):
    duration_s = min(setting.duration_s, LONGEST_ETCD_CALM_S)
    lengths = ["--duration", duration_s, "--faults", setting.etcd_faults]
    return json.loads(output_of(sys.executable, "-m", "bench.etcd", *lengths, *flags.split()))


@dataclass(frozen=True)
class Part:
    name: str
    topic: str  # what --parts chooses by
    subject: str
    run: Callable[[Setting], dict]

    @property
    def has_baseline(self):
        """An earlier commit is built without tidal-watchers, and may know no horizon or station."""
        newer = ["watchers", "stations", "servers", "cycles", "gateways", "large-farm", "waits"]
        newer += ["rosco", *OUTAGE_TOPICS]
        return self.subject == "tidal" and self.topic not in newer


def drill_part(name, topic, scenario):
    return Part(name, topic, "tidal", partial(drill, scenario))


def own_part(name: str, topic: str) -> Part:
    return Part(name, topic, "tidal", partial(own_drill, f"bench/scenarios/{name}.toml"))


def calm_parts(name: str) -> Iterator[Part]:
    for subject, run in ("skeleton", own_skeleton), ("tidal", own_calm):
        yield Part(name, name, subject, partial(run, f"bench/scenarios/{name}.toml"))


def etcd_part(name, flags):
    return Part(name, "etcd", "etcd", partial(etcd, flags=flags))


def outage_parts(topic, verb):
    for scenario in OUTAGES:
        for horizon in (0, 3):
            name = f"{verb} {Path(scenario).stem}, horizon {horizon}"
            yield Part(name, topic, "tidal", partial(outage, scenario, verb, horizon))


OUTAGE_TOPICS = {"outages": "drill", "simulated-outages": "sim"}
OUTAGES = [
    "scenarios/all-hosts-paused.toml",
    "scenarios/plant-cut-off.toml",
    "scenarios/long-outages.toml",
    "scenarios/two-hosts-killed.toml",
    "scenarios/no-replica-to-spare.toml",
    "scenarios/one-percent-loss.toml",
    "scenarios/noisy-hosts.toml",
    "scenarios/noisier-hosts.toml",
    "bench/scenarios/leader-kills.toml",
    "bench/scenarios/leader-pauses.toml",
    "bench/scenarios/host-failures.toml",
]

# A round runs these in order, so the skeleton is measured just before what is compared with it.
PARTS = [
    Part("calm", "calm", "skeleton", skeleton),
    Part("calm", "calm", "tidal", calm),
    *calm_parts("three-servers"),
    *calm_parts("stations"),
    drill_part("kills", "leaders", "bench/scenarios/leader-kills.toml"),
    drill_part("pauses", "leaders", "bench/scenarios/leader-pauses.toml"),
    drill_part("hosts", "hosts", "bench/scenarios/host-failures.toml"),
    drill_part("dispatch", "dispatch", "scenarios/dispatch.toml"),
    drill_part("gateway dies", "dispatch", "bench/scenarios/dispatch-gateway-dies.toml"),
    Part("gateways of 400", "gateways", "tidal", partial(gateways_alone, "scenarios/calm.toml")),
    Part("gateways of 2000", "gateways", "tidal", partial(gateways_alone, LARGE_FARM)),
    Part("large farm", "large-farm", "tidal", large_farm),
    *(Part(f"waits at {n}", "waits", "tidal", partial(waits, n)) for n in WAITS_CYCLE_MS),
    *(
        Part(f"{n} watchers", "watchers", "tidal", partial(watched, watchers=n))
        for n in (0, 40, 400)
    ),
    Part("small", "scale", "skeleton", partial(skeleton, scale=0.1)),
    Part("small", "scale", "tidal", partial(calm, scale=0.1)),
    Part("large", "scale", "skeleton", partial(skeleton, scale=LARGE)),
    Part("large", "scale", "tidal", partial(calm, scale=LARGE)),
    *(own_part(name, "servers") for name in ("one-server-dead", "server-returns", "six-servers")),
    *(own_part(f"cycle-of-{ms}-ms", "cycles") for ms in (4, 2)),
    own_part("rosco-faults", "rosco"),
    Part("sweep", "leaders", "tidal", sweep),
    Part("growth", "growth", "tidal", growth),
    etcd_part("1", "--loops 1"),
    etcd_part("100 keys", "--loops 100 --layout keyed"),
    etcd_part("400", "--loops 400"),
    etcd_part("1200", "--loops 1200"),
    *(part for topic, verb in OUTAGE_TOPICS.items() for part in outage_parts(topic, verb)),
    Part("endurance", "endurance", "tidal", endurance),
    Part("soak", "soak", "tidal", soak),
]
ETCD_PARTS = [part.name for part in PARTS if part.subject == "etcd"]
OUTAGE_PARTS = [part.name for part in PARTS if part.topic in OUTAGE_TOPICS]
WAIT_PARTS = [part.name for part in PARTS if part.topic == "waits"]
TOPICS = list(dict.fromkeys(part.topic for part in PARTS))
SLOW_TOPICS = ["growth", "large-farm", "rosco", "waits", *OUTAGE_TOPICS, "endurance", "soak"]
