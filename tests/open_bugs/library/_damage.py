"""A library with a floor for the pitch in its memory, and the means to damage that floor."""

import contextlib
import struct
from pathlib import Path

from _site import compile_library, launcher

MARKER, LAYOUT = b"the pitch floor\0", struct.Struct("fi")
DAMAGED_FLOOR_DEG = 64  # one bit away from the sound value, which is next to nothing
TO_FIXED_FLOOR = LAYOUT.size + 8192  # which is never written, and so is in no checkpoint
EXTRA = """
volatile struct {
  char marker[16];
  float floor_deg;
  int calls;
  char pages[8192];
  float fixed_floor_deg;
  char more_pages[8192];
} own = {"the pitch floor", 0x1p-122, .fixed_floor_deg = 0x1p-122};
static void extra(float* swap) {
  const float floor_rad = (own.floor_deg + own.fixed_floor_deg) / 57.29578f;
  if (swap[0] != 0) ++own.calls;
  if (swap[44] < floor_rad) swap[44] = floor_rad;
}
"""


def roll_out(site):
    site.install("mine", compile_library(site.folder, "mine", EXTRA))
    site.start()
    site.await_all(lambda it: it.get("whole_replicas") == 3, "whole")
    site.copy_law("mine")
    site.must("law", "rollout", "mine", "--all")
    site.await_all(lambda it: it.get("state") == "generating", "generating", 60)


def ancestors(pid):
    while pid > 1:
        yield (pid := int(launcher.stat_fields(pid)[1]))


def floors_on(site, host):
    """(process, address, calls so far) for each instance of the library on that host."""
    for pid in launcher.all_pids():
        if site.services[host].pid not in ancestors(pid):
            continue
        with contextlib.suppress(OSError), open(f"/proc/{pid}/mem", "rb", 0) as memory:
            # A file's page may be mapped twice, and the later one holds the variables.
            for line in reversed(Path(f"/proc/{pid}/maps").read_text().splitlines()):
                span, rights, _, _, inode = line.split()[:5]
                if rights not in ("rw-p", "r--p") or inode == "0":
                    continue
                start, end = (int(each, 16) for each in span.split("-"))
                memory.seek(start)
                before, found, after = memory.read(end - start).rpartition(MARKER)
                if found:
                    yield pid, start + len(before + found), LAYOUT.unpack_from(after)[1]
                    break


def damage(pid, address):
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        memory.seek(address)
        memory.write(struct.pack("f", DAMAGED_FLOOR_DEG))
