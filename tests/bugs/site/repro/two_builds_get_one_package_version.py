#!/usr/bin/env python3
"""Two different builds from source archives must get different package versions, or apt skips the second,
and the upgrade's playbook succeeds without upgrading. No package is made: its changelog has the version."""
import os, re, shutil, subprocess, tempfile
from pathlib import Path
from site_rig import *


def version_of(build_id, folder):
    shutil.copytree("deploy", folder / "deploy")
    (build := folder / "build").mkdir()
    for program in "tidal", "tidal-controller":
        said = subprocess.run([f"build/{program}", "--version"], capture_output=True, text=True).stdout
        (build / program).write_text("#!/bin/sh\ncat <<'END'\n" + re.sub(r"\+[0-9a-f]{8}", "+" + build_id, said) + "END\n")
    (build / "dpkg-buildpackage").write_text("#!/bin/sh\nexit 1\n")
    for file in build.iterdir():
        file.chmod(0o755)
    subprocess.run([folder / "deploy/make-package", build], capture_output=True, env=os.environ | {"PATH": f"{build}:{os.environ['PATH']}"})
    changelog = build / "package/tidal/debian/changelog"
    need(changelog.exists(), "make-package wrote no changelog")
    return changelog.read_text().split()[1]


def case():
    with tempfile.TemporaryDirectory() as folder:
        versions = [version_of(build_id, Path(folder) / build_id) for build_id in ("1111aaaa", "2222bbbb")]
    return versions[0] == versions[1], f"the two packages have the versions {' and '.join(versions)}"


run(case)
