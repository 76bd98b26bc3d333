#!/usr/bin/env python3
"""A host boots while every sync of its disk takes 30 s. Its replicas need no sync to start and to vote, so they must do so at once,
before a spare would replace them. Needs strace. With --control the syncs are quick."""
import sys, time
from site_rig import *


def case():
    site, host = Site(turbines=3, hosts=3), ("host", 2)
    site.start()
    site.kill(host)
    delay_s = 0 if "--control" in sys.argv else 30
    site.launch(host, prefix=["strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync",
                              "-e", f"inject=fsync,fdatasync:delay_enter={delay_s * 1_000_000}"])
    began = time.monotonic()
    need(wait_until(lambda: len(site.children(host)) == 3, 40), "the host started no controller")
    took_s = time.monotonic() - began
    time.sleep(2)
    site.cli("status", "--turbine", 0)
    return took_s > 10, f"the host started its controllers after {took_s:.1f} s"


run(case)
