"""SPAR-9: a driver's process is paused while its turbine gets demands. By turbine-map.md it is
killed once a demand grows 200 ms old, and started again (R6, R12). In the control the driver itself
hangs in a write."""

import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from _rig import CONTROL, PLANT, judge, rig_of, wait_until
from harness.launcher import is_dead

DRIVER = """
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#include "tidal_driver.h"
const int tidal_driver_version = TIDAL_DRIVER_VERSION;
static const struct TidalSetup* setup;
const char* tidal_driver_open(const struct TidalSetup* given, void** h) { setup = given; return 0; }
const char* tidal_driver_read(void* h, struct TidalValue* in, struct TidalValue* scan) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  *scan = (struct TidalValue){now.tv_sec + now.tv_nsec / 1e9, 0, TIDAL_GOOD};
  for (int i = 0; i < setup->input_count; ++i)
    in[i] = (struct TidalValue){strcmp(setup->inputs[i].name, "pitch") ? 0 : 90, 0, TIDAL_GOOD};
  return 0;
}
const char* tidal_driver_write(void* h, const double* outputs) {
  static int has_written;
  if (!has_written++) {
    FILE* file = fopen(FOLDER "/pid", "w");
    fprintf(file, "%d", getpid());
    fclose(file);
  }
  if (unlink(FOLDER "/hang") == 0) sleep(100);
  return 0;
}
const char* tidal_driver_safe_state(void* h) { return 0; }
void tidal_driver_close(void* h) {}
"""
TRIES = 8


def case():
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "driver.c").write_text(DRIVER)
        flags = ["-shared", "-fPIC", "-Isrc/turbine/drivers", f'-DFOLDER="{folder}"']
        subprocess.run(["cc", *flags, "-o", folder / "driver.so", folder / "driver.c"], check=True)
        with rig_of([], [f'[library]\npath = "{folder}/driver.so"\npoll_ms = 20\n']) as rig:
            rig.commission()
            for count in range(1, TRIES + 1):
                time.sleep(2)  # a driver is started at most once a second
                pid = int((folder / "pid").read_text())
                if CONTROL:
                    (folder / "hang").touch()
                else:
                    os.kill(pid, signal.SIGSTOP)
                if wait_until(lambda: is_dead(pid), 5):
                    continue
                reason, said = rig.stop_of().get("reason"), rig.log(PLANT).splitlines()[-1]
                os.kill(pid, signal.SIGKILL)
                return True, (
                    f"5 s after pause {count} the driver is not replaced, and the turbine has "
                    f"stopped as `{reason}`; the log ends with {said!r}"
                )
            return False, f"the driver was replaced {TRIES} times of {TRIES}"


judge(case)
