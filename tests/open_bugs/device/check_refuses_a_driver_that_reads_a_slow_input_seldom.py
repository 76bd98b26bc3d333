"""SPAR-7: a driver reads an oil temperature once a second, as its map says, and gives
TIDAL_NO_VALUE in between, as tidal_driver.h allows. `tidal-turbine check` must pass it (G22, R4).
In the control the driver gives the value in every read."""

import subprocess
import tempfile
from pathlib import Path

from _rig import CONTROL, TIDAL, NotSetUp, judge

DRIVER = """
#include <string.h>
#include <time.h>
#include "tidal_driver.h"
const int tidal_driver_version = TIDAL_DRIVER_VERSION;
static const struct TidalSetup* setup;
static double oil_read_s;
const char* tidal_driver_open(const struct TidalSetup* given, void** h) { setup = given; return 0; }
const char* tidal_driver_read(void* h, struct TidalValue* in, struct TidalValue* scan) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  *scan = (struct TidalValue){now.tv_sec + now.tv_nsec / 1e9, 0, TIDAL_GOOD};
  for (int i = 0; i < setup->input_count; ++i) {
    const char* name = setup->inputs[i].name;
    if (!strcmp(name, "oil")) {
      if (scan->value - oil_read_s < PERIOD_S) continue;
      oil_read_s = scan->value;
    }
    in[i] = (struct TidalValue){strcmp(name, "pitch") ? 0 : 90, 0, TIDAL_GOOD};
  }
  return 0;
}
const char* tidal_driver_write(void* h, const double* outputs) { return 0; }
const char* tidal_driver_safe_state(void* h) { return 0; }
void tidal_driver_close(void* h) {}
"""
MAP = """
[library]
path = "driver.so"

[[input]]
name = "oil"
unit = "degC"
min = -5
max = 120
update_ms = 1000
"""


def case():
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "driver.c").write_text(DRIVER)
        (folder / "0.toml").write_text(MAP)
        flags = ["-shared", "-fPIC", "-Isrc/turbine/drivers", f"-DPERIOD_S={int(not CONTROL)}"]
        subprocess.run(["cc", *flags, "-o", folder / "driver.so", folder / "driver.c"], check=True)
        words = [TIDAL.with_name("tidal-turbine"), "check", folder / "0.toml"]
        done = subprocess.run(words, capture_output=True, text=True)
        text = done.stdout + done.stderr
        is_refused = "oil cannot be read" in text
        if done.returncode and not is_refused:
            raise NotSetUp(text)
        said = "says that oil cannot be read" if is_refused else "passes"
        return is_refused, f"the check {said}, and exits with {done.returncode}"


judge(case)
