"""The example's controller is marked as needing an executable stack, as the linker does for any
object that lacks the opposite mark. It must run, or be refused with a message that names the stack.
--control: it has no such mark."""

import ctypes
import subprocess

from _surroundings import CONTROL, TIDAL, main


def case(folder, _):
    library = folder / "mine.so"
    subprocess.run(
        [
            "cc",
            "-shared",
            "-fPIC",
            "-O2",
            "-z",
            "noexecstack" if CONTROL else "execstack",
            "-o",
            library,
            "examples/discon/controller.c",
            "-lm",
        ],
        check=True,
    )
    ctypes.CDLL(str(library))  # any other program can load it
    done = subprocess.run(
        [
            TIDAL,
            "law",
            "install",
            "mine",
            library,
            "--input",
            "examples/discon/settings.txt",
            "--dir",
            folder,
        ],
        capture_output=True,
        text=True,
    )
    return done.returncode != 0 and "stack" not in done.stderr, (done.stdout + done.stderr).strip()


main(case)
