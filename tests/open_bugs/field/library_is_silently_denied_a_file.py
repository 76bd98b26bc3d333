"""A controller's input names a second, optional file of settings, which derates the turbine. That
file is beside the input, but is named by its absolute path. The law must get it, or Tidal must say
that it does not. --control: the path is relative."""

import subprocess
from pathlib import Path

from _surroundings import CONTROL, TIDAL, main, require

READS_OVERRIDES = r"""
  char line[512], path[400];
  for (rewind(file); fgets(line, sizeof line, file) != NULL;) {
    FILE* more = sscanf(line, "overrides %399s", path) == 1 ? fopen(path, "r") : NULL;
    if (more != NULL) read_settings(more), fclose(more);
  }
  fclose(file);
"""


def case(folder, _):
    source, library, settings = folder / "controller.c", folder / "mine.so", folder / "settings.txt"
    source.write_text(
        Path("examples/discon/controller.c")
        .read_text()
        .replace("  fclose(file);\n", READS_OVERRIDES, 1)
    )
    subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", library, source, "-lm"], check=True)
    derating = folder / "derating.txt"
    derating.write_text("rated_torque_nm 6000\n")
    settings.write_text(
        Path("examples/discon/settings.txt").read_text()
        + f"overrides {derating.name if CONTROL else derating}\n"
    )

    said = ""
    for words in ["install", "mine", library, "--dir", folder], ["test", library]:
        done = subprocess.run(
            [TIDAL, "law", *words, "--input", settings], capture_output=True, text=True
        )
        said += done.stdout + done.stderr
    print(said)
    if list(folder.glob("laws/mine/**/derating.txt")) or derating.name in said:
        return False, "the file is installed, or named"
    require(done.returncode == 0, said)
    return (
        True,
        "the law is installed and passes without the file that it asked for, and nothing says so",
    )


main(case)
