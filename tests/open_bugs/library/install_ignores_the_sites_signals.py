"""ROSCO with individual pitch must be installable at a site that declares a demand for each blade.

docs/discon.md says that record 28 is 1 at such a site. `tidal law test --config` agrees, and passes
the library. The control leaves ROSCO's individual pitch off.
"""

import re
import shutil
import subprocess
from pathlib import Path

from _site import BLADES, CONTROL, TIDAL, farm, main, need

ROSCO = Path("build/rosco").absolute()


def case():
    need((ROSCO / "lib/libdiscon.so").exists(), "run scripts/install-rosco")
    with farm(3) as site:
        site.edit_config("[[host]]", BLADES + "[[host]]")
        settings = Path(shutil.copytree(ROSCO / "rm1", site.folder / "rm1")) / "DISCON.IN"
        if not CONTROL:
            settings.write_text(
                re.sub(r"(?m)^0( +! IPC_ControlMode)", r"1\1", settings.read_text())
            )
        library = [ROSCO / "lib/libdiscon.so", "--input", settings]
        tested = subprocess.run(
            [TIDAL, "law", "test", *library, "--config", site.site / "array.toml"]
        )
        need(tested.returncode == 0, "the library did not pass the test for this site")
        status, text = site.run("law", "install", "rosco", *library)
        return (
            status != 0,
            f"`law test` passed, and `law install` exited with {status}: {text[:260]}",
        )


main(case)
