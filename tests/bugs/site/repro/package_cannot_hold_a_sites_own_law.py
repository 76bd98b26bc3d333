#!/usr/bin/env python3
"""docs/control-law.md has a site upgraded to the build with its own law, and the playbooks take a package. So the package that is
made for examples/own_law must hold that law. Needs `make deb`, and the target `own_law`."""
import os, subprocess, tempfile
from site_rig import *


def case():
    with tempfile.TemporaryDirectory() as folder:
        build = Path(folder) / "build"
        build.mkdir()
        for entry in (ROOT / "build").iterdir():
            if entry.name.startswith("tidal") and os.access(entry, os.X_OK):
                shutil.copy(entry, build)
        for name in "own_law", "cmake_install.cmake":
            (build / name).symlink_to(ROOT / "build" / name)
        need(subprocess.run(["deploy/make-package", build], env=os.environ | {"TIDAL_LAW": "own_law"}).returncode == 0, "no package")
        subprocess.run(["dpkg-deb", "--extract", build / "tidal.deb", folder], check=True)

        def version(programs, name):
            return subprocess.run([programs / name, "--version"], capture_output=True).stdout

        packaged = Path(folder) / "usr/libexec/tidal"
        laws = subprocess.check_output([packaged / "tidal", "law", "list", "--build"], text=True).split()[::2]
        others = [name for name in ("tidal-controller", "tidal-gateway") if version(packaged, name) != version(build / "own_law", name)]
    return "pitch_only" not in laws or bool(others), f"the package has the laws {laws}; of another build are {others}"


run(case)
