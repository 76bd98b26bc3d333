"""SPAR-6: one library takes far over 50 µs for a step in every five minutes, and another then
reads the processor's counter. `tidal law test` runs through both, and must refuse them (T12). In
the control they do so in every minute."""

import subprocess
import tempfile
from pathlib import Path

from _site import CONTROL, EXAMPLE, TIDAL, compile_library, main, need

EXTRA = """
#include <x86intrin.h>
static volatile double sum;
static float trim_nm;
static void extra(float* swap) {
  static long calls;
  if (++calls %% %d == 0) { %s }
  swap[46] -= trim_nm;
}
"""
FLAWS = {
    "too slow": "for (int i = 0; i < 20000; ++i) sum += sin(i * swap[19]);",
    "not deterministic": "trim_nm = (__rdtsc() >> 4) % 1000 / 10.0;",
}


def case():
    passed = []
    with tempfile.TemporaryDirectory() as folder:
        for flaw, code in FLAWS.items():
            extra = EXTRA % (6000 if CONTROL else 30_000, code)
            library = compile_library(Path(folder), flaw.replace(" ", "_"), extra)
            words = [TIDAL, "law", "test", library, "--input", EXAMPLE / "settings.txt"]
            done = subprocess.run(words, capture_output=True, text=True, cwd=folder)
            need(done.returncode == 0 or flaw in done.stdout, done.stdout + done.stderr)
            passed += [flaw] * (done.returncode == 0)
    if not passed:
        return False, "the test refuses both libraries"
    return True, f"the test passes a library that is {', and one that is '.join(passed)}"


main(case)
