#!/usr/bin/env python3
"""Host 0 dies and is replaced by a machine with another address. Its old machine is repaired, and later replaces the dead host 3, as
"Replace a dead host" says. `tidal init` must take that edit. With --control the first host to die is host 1."""
import shutil, subprocess, sys
from site_rig import *


def case():
    site = Site(turbines=4, hosts=4)
    site.start()
    config = site.site / "array.toml"

    def replace(host, address):
        site.kill(host)
        shutil.rmtree(site.home(host))
        need(site.cli("drain", host[1], quiet=True).returncode == 0, "no drain")
        config.write_text(config.read_text().replace(f'"{site.address[host]}"', f'"{address}"'))
        init = subprocess.run([TIDAL, "init", site.site], capture_output=True, text=True)
        if init.returncode:
            return init.stderr.strip()
        site.address[host] = address
        site.deploy()
        need(wait_until(lambda: "Running" in site.log(host), 15), "no start")  # systemd sends no reload before that
        need(wait_until(lambda: not any(site.reload_machine(each) for each in site.address), 15), "no reload")
        need(site.cli("wait", host[1]).returncode == 0 and site.cli("undrain", host[1], quiet=True).returncode == 0, "not back")

    first = ("host", int("--control" in sys.argv))
    repaired = site.address[first]
    need(replace(first, site.new_address(9)) is None, "the first replacement was refused")
    refusal = replace(("host", 3), repaired)
    return refusal is not None, f"the second replacement: {refusal or 'done'}"


run(case)
