"""A host reboots, and one of its replicas hangs before it has answered anything.
It must be restarted after ten seconds (P20).

--control: it hangs only once it has rejoined.
--again: a serving replica hangs, and so does the process that replaces it.

Needs: quiet cores, to catch a process before its first answer.
"""

import asyncio
import signal
import sys

from _site import IS_CONTROL, CannotSetUp, need, now, run, send_signal, until

NODE, PATIENCE_S = ("turbine", 0, 1), 40


def next_process(site, known=()):
    deadline = now() + 15
    while not (new := set(site.running(NODE)) - set(known)):
        if now() > deadline:
            raise CannotSetUp("the replica was not started")
    return new


async def case(trial):
    site = trial.site
    host, known = site.machine_of(NODE), site.running(NODE)
    if "--again" in sys.argv:
        send_signal(known, signal.SIGSTOP)
    else:
        await trial.reboot([host])
    new = next_process(site, known)
    if IS_CONTROL:
        await asyncio.sleep(1)
        await need(site.is_whole, "the replica to rejoin")
    send_signal(new, signal.SIGSTOP)
    began = now()
    await asyncio.sleep(1)
    is_back = await until(site.is_whole, PATIENCE_S, 0.25)
    trial.demand(
        is_back,
        f"after {PATIENCE_S} s the hung process is "
        f"{'still' if new & set(site.children(host)) else 'no longer'} there, "
        f"and the unit has {(await site.row(0))['whole_replicas']} replicas",
    )
    return f"it was restarted and had rejoined after {now() - began:.1f} s"


run(case, turbines=2, hosts=3)
