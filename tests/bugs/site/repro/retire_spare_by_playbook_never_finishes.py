#!/usr/bin/env python3
"""A live, idle spare is retired with the manual's reload command, which is Ansible with `--limit $TIDAL_ADDRESS`. Ansible
chooses the machine from the site's inventory, and the rig then does its tasks. With --control an active host is retired."""
import shutil, sys
from site_rig import *


def case():
    need(shutil.which("ansible-playbook"), "no ansible")
    site = Site(turbines=3, hosts=4, spares=1)
    site.start()
    site.reload = (f"LC_ALL=C.UTF-8 ANSIBLE_HOME={site.folder}/ansible ansible-playbook -i {site.site}/inventory.yml {ROOT}/deploy/ansible/reload.yml "
                   f"--limit $TIDAL_ADDRESS --list-hosts </dev/null >/dev/null && {{ {site.reload}; }}")
    host = 3 if "--control" in sys.argv else 4
    statuses = [site.cli("retire", "--host", host, "--reload", site.reload).returncode for _ in range(2)]
    return statuses[-1] != 0, f"with every machine up and reachable, `tidal retire --host {host}` exits with {statuses}"


run(case)
