"""While it is loaded, a library opens a file that is not among its own, as it could a keyring. It
fails its start-up if that works. It must see only its own files (D7). In the control the file does
not exist."""

import subprocess
import tempfile
from pathlib import Path

from _site import CONTROL, EXAMPLE, TIDAL, main, need

SECRET = "not for the library"
SOURCE = """
#define DISCON example_discon
#include "%s/controller.c"
#undef DISCON
#include <sys/syscall.h>
#include <unistd.h>

static char seen[32];

__attribute__((constructor)) static void look(void) {
  const long file = syscall(SYS_open, "%s", 0);
  if (file < 0) return;
  syscall(SYS_read, file, seen, sizeof seen - 1);
  syscall(SYS_close, file);
}

void DISCON(float* swap, int* fail, const char* in, const char* out, char* message) {
  example_discon(swap, fail, in, out, message);
  if (!seen[0]) return;
  *fail = -1;
  __builtin_strcpy(message, seen);
}
"""


def case():
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as elsewhere:
        library, private = Path(folder) / "mine.so", Path(elsewhere) / "keyring"
        if not CONTROL:
            private.write_text(SECRET)
        compiler = ["cc", "-O2", "-shared", "-fPIC", "-o", library, "-x", "c", "-", "-lm"]
        subprocess.run(compiler, input=SOURCE % (EXAMPLE, private), text=True, check=True)
        words = [TIDAL, "law", "test", library, "--input", EXAMPLE / "settings.txt"]
        done = subprocess.run(words, capture_output=True, text=True)
    said = (done.stdout + done.stderr).strip()
    need(said, "`law test` said nothing")
    return SECRET in said, said.splitlines()[-1]


main(case)
