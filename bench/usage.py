"""What other processes have used, read from /proc."""

import os
import re
from pathlib import Path


def stat_fields(process):
    """Those after the name, so that the state is field 0."""
    return Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()


def cpu_s(processes):
    user_and_system = slice(11, 13)
    ticks = sum(int(n) for process in processes for n in stat_fields(process)[user_and_system])
    return ticks / os.sysconf("SC_CLK_TCK")


def withheld_s() -> float:
    """The CPU time that a hypervisor has kept from this machine since it started."""
    steal = 8
    return int(Path("/proc/stat").read_text().split()[steal]) / os.sysconf("SC_CLK_TCK")


def pss_kib(process):
    totals = Path(f"/proc/{process}/smaps_rollup").read_text()
    found = re.search(r"^Pss: +(\d+)", totals, re.MULTILINE)
    if not found:
        raise ProcessLookupError(process)
    return int(found[1])


def controllers_pss_kib(parent):
    """By process, for the controllers that `parent` started."""
    memory = {}
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            is_child = int(stat_fields(folder.name)[1]) == parent
            if is_child and (folder / "exe").readlink().name == "tidal-controller":
                memory[folder.name] = pss_kib(folder.name)
        except OSError:
            continue  # it ended meanwhile
    return memory


def anonymous_kib(process: int) -> int:
    """Its share of what is resident and no file's, which is where a leak would show."""
    totals = Path(f"/proc/{process}/smaps_rollup").read_text()
    return sum(map(int, re.findall(r"^Pss_(?:Anon|Shmem): +(\d+)", totals, re.MULTILINE)))
