#!/usr/bin/env python3
"""The site was installed from tidal.deb, upgraded with newer.deb, and raised. It then grows with the manual's command, which names tidal.deb.
Either that is refused, or the site must come back from a power cut. With --control the command names newer.deb. reload.yml and apt are the real
ones, over private overlays of /usr, /etc and /var that all machines share; systemctl is played. Needs root, and the previous release's `tidal` as OLD_TIDAL."""
import os, shutil, subprocess, sys, time
from site_rig import *

OLD = Path(os.environ.get("OLD_TIDAL", "OLD_TIDAL is not set"))
INSTALLED = Path("/usr/libexec/tidal/tidal")


def make_package(programs, version, file):
    tree = file.with_suffix("")
    (tree / "DEBIAN").mkdir(parents=True)
    (tree / "usr/libexec/tidal").mkdir(parents=True)
    for name in "tidal", "tidal-controller", "tidal-gateway", "tidal-plant":
        subprocess.run(["strip", "-o", tree / "usr/libexec/tidal" / name, programs / name], check=True)
    shutil.copy(ROOT / "deploy/debian/postinst", tree / "DEBIAN")
    (tree / "DEBIAN/postinst").chmod(0o755)
    (tree / "DEBIAN/control").write_text(f"Package: tidal\nVersion: {version}\nArchitecture: all\nMaintainer: none\nDescription: Tidal\n")
    subprocess.run(["dpkg-deb", "-Znone", "--build", tree, file], check=True, capture_output=True)


def case():
    need(shutil.which("ansible-playbook") and OLD.exists(), "needs ansible and OLD_TIDAL")
    need(os.readlink("/proc/self/ns/mnt") != os.environ["OUTER_MOUNTS"], "no mount namespace of its own")
    site = Site(turbines=3, hosts=3, gateways=1, tidal=OLD)
    layers = site.folder / "layers"
    layers.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "none", layers], check=True)
    for name in "usr", "etc", "var":
        for kind in "upper", "work":
            (layers / name / kind).mkdir(parents=True)
        options = f"lowerdir=/{name},upperdir={layers}/{name}/upper,workdir={layers}/{name}/work"
        subprocess.run(["mount", "-t", "overlay", "none", "-o", options, f"/{name}"], check=True)
    make_package(OLD.parent, 1, layers / "tidal.deb")
    make_package(TIDAL.parent, 2, layers / "newer.deb")
    subprocess.run(["dpkg", "-i", layers / "tidal.deb"], check=True, capture_output=True)
    site.start(tidal=INSTALLED)
    subprocess.run(["dpkg", "-i", layers / "newer.deb"], check=True, capture_output=True)
    site.tidal = TIDAL
    for machine in [each for each in site.address if each != PLANT]:
        site.restart(machine, tidal=INSTALLED)
        time.sleep(1.5)
        site.await_health()
    need(site.cli("raise-format").returncode == 0, "no raise")

    (layers / "systemctl").write_text(f"""#!/bin/sh
case $1 in
  show) printf 'LoadState=loaded\\nActiveState=active\\n' ;;
  is-enabled) echo enabled ;;
  reload) {site.reload} ;;
esac
""")
    (layers / "systemctl").chmod(0o755)
    package = layers / ("newer.deb" if "--control" in sys.argv else "tidal.deb")
    reload = (f"PATH={layers}:$PATH LC_ALL=C.UTF-8 ANSIBLE_HOME={layers}/ansible ANSIBLE_REMOTE_TEMP={layers}/ansible flock {layers} "
              f"ansible-playbook -i {site.site}/inventory.yml {ROOT}/deploy/ansible/reload.yml -e package={package} --limit $TIDAL_ADDRESS "
              f"-c local -e ansible_become=false -e ansible_python_interpreter=/usr/bin/python3 </dev/null >>{layers}/log 2>&1")
    status = subprocess.run(site.command("grow", "--turbines", 4, "--reload", reload), env=site.environment()).returncode
    build = json.loads(subprocess.check_output([f"{INSTALLED}-controller", "--version"]))["format"]
    if status != 0:
        say((layers / "log").read_text()[-1500:])
        need(build == 11 and "--control" not in sys.argv, "the growth failed")
    site.await_health()
    site.kill(*list(site.services))
    site.deploy(tidal=INSTALLED)
    time.sleep(6)
    down = {machine: service.poll() for machine, service in site.services.items() if service.poll() is not None}
    say(site.log(("host", 0)).splitlines()[-1])
    for machine in down:
        del site.services[machine]
    return bool(down), f"the growth exits with {status}, and leaves a build of format {build} installed; after a power cut these services have ended: {down}"


if "OUTER_MOUNTS" not in os.environ:
    os.environ["OUTER_MOUNTS"] = os.readlink("/proc/self/ns/mnt")
    os.execvp("unshare", ["unshare", "--mount", "--propagation", "private", sys.executable, "-B", *sys.argv])
run(case)
