"""Frames take 120 ms each way between hosts and gateways. One of two turbines has latched a stop.
`tidal restart --all` must release it, as a restart by name does. With --control the link is
fast."""

import asyncio
import signal
import subprocess

from _faults import slow_path
from _site import need, new_site, run_case
from harness.launcher import send_signal


async def case(control):
    site = await new_site().up()

    def restart(*words):
        done = subprocess.run(site.command("restart", *words), capture_output=True, text=True)
        print(done.stdout.partition("\n")[0])
        return done.returncode

    async def is_latched():
        return "stop" in await site.row(0) and await site.is_whole()

    pids = site.running(("turbine", 0, 0), ("turbine", 0, 1))
    send_signal(pids, signal.SIGSTOP)
    await asyncio.sleep(1)
    send_signal(pids, signal.SIGCONT)
    await need(is_latched, "a latched stop")
    delay_ms = 1 if control else 120
    with slow_path(site, site.hosts, site.gateways, delay_ms):
        with slow_path(site, site.gateways, site.hosts, delay_ms):
            await asyncio.sleep(2)
            failed = sum(restart("--all") != 0 for _ in range(5))
            by_name = restart("--turbine", "0")
    return failed and not by_name, f"{failed} of 5 restarts of all fail; by name: exit {by_name}"


run_case(case)
