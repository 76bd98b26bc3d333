"""SPAR-5: a library allocates 1.5 MB every 61 s, and never frees them. `tidal law test` must
refuse it (T12). In the control it allocates 1.5 kB, and frees them."""

import subprocess
import tempfile
from pathlib import Path

from _site import CONTROL, EXAMPLE, TIDAL, compile_library, main, need

EXTRA = """
static void* volatile work;
static void extra(float* swap) {
  static long calls;
  if (++calls %% 6100 != 0) return;
  work = malloc(%d ? 1500 : 1500000);
  if (%d) free(work);
}
"""


def case():
    with tempfile.TemporaryDirectory() as folder:
        library = compile_library(Path(folder), "leaking", EXTRA % (CONTROL, CONTROL))
        words = [TIDAL, "law", "test", library, "--input", EXAMPLE / "settings.txt"]
        done = subprocess.run(words, capture_output=True, text=True, cwd=folder)
        text = done.stdout + done.stderr
        passes = done.returncode == 0
        need(passes or ("leak" in text and not CONTROL), text)
        what = "a library that frees its memory" if CONTROL else "a leak of 1.5 MB a minute"
        return passes and not CONTROL, f"the test {'passes' if passes else 'refuses'} {what}"


main(case)
