#!/usr/bin/env python3
"""upgrade.yml stops at the second host, which it cannot reach, and leaves it drained. Run again, as the manual says for going
on and for rolling back, it must get past its drains. With --control it stopped at the first host. The playbook is the real
one; no machine has SSH here, so a run that gets as far as "Copy the package" has done all that it can.

With --unreachable it is one run, which must stop at the first machine that it cannot reach. Its --control fails there otherwise."""
import os, re, shutil, subprocess, sys
from site_rig import *


def make_package(folder):
    tree = folder / "package"
    subprocess.run(["cmake", "--install", ROOT / "build", "--prefix", tree / "usr"], check=True, capture_output=True)
    (tree / "usr/bin").mkdir(exist_ok=True)
    if not (tree / "usr/bin/tidal").exists():
        (tree / "usr/bin/tidal").symlink_to("../libexec/tidal/tidal")
    (tree / "DEBIAN").mkdir()
    (tree / "DEBIAN/control").write_text("Package: tidal\nVersion: 1\nArchitecture: all\nMaintainer: none\nDescription: Tidal\n")
    subprocess.run(["dpkg-deb", "-Znone", "--build", tree, folder / "tidal.deb"], check=True, capture_output=True)
    return folder / "tidal.deb"


def case():
    need(shutil.which("ansible-playbook"), "no ansible")
    site = Site(turbines=2, hosts=6) if "--unreachable" in sys.argv else Site(turbines=3, hosts=3)
    package = make_package(site.folder)
    site.start()
    environment = site.environment() | {"PATH": f"{TIDAL.parent}:{os.environ['PATH']}", "LC_ALL": "C.UTF-8",
                                        "ANSIBLE_HOME": str(site.folder / "ansible"), "ANSIBLE_LOCAL_TEMP": str(site.folder / "ansible")}

    def playbook(*more):
        words = ["ansible-playbook", "-i", site.site / "inventory.yml", ROOT / "deploy/ansible/upgrade.yml", "-e", f"package={package}", *more]
        said = subprocess.run(words, env=environment, stdin=subprocess.DEVNULL, capture_output=True, text=True).stdout
        failures = [(task.partition("]")[0], task) for task in said.split("TASK [")[1:] if re.search(r"^(fatal|failed):", task, re.M)]
        name, text = need(failures, "nothing failed")[0]
        say(f"the playbook first fails at \"{name}\"", *re.findall(r'"stdout": "([^"]*)"', text)[:1])
        return name, len(failures)

    if "--unreachable" in sys.argv:
        if "--control" in sys.argv:
            (site.site / "host_vars").mkdir()
            (site.site / "host_vars" / f"{site.address['host', 0]}.yml").write_text("ansible_connection: none_such\n")
        name, failures = playbook()
        drained = [each["host"] for each in site.hosts() if each["drained"]]
        return failures > 1, f"the playbook goes to {failures} of {len(site.address)} machines, and leaves hosts {drained} drained"

    failed = 0 if "--control" in sys.argv else 1
    need(playbook("--limit", site.address["host", failed])[0] == "Copy the package", "it did not get to the host")
    need(site.hosts()[failed]["drained"] == 3, "the host was not left drained")
    task = playbook()[0]
    return task != "Copy the package", f"with host {failed} left drained by the playbook, its next run stops at \"{task}\""


run(case)
