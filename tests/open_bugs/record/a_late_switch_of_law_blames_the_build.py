"""A host is paused for 2.5 s, during which an engineer switches the law. Every replica has that
law. The answer must not say that one lacks it, and that an upgrade must be finished.

--control: the host is paused for 1.3 s.
"""

import asyncio
import signal

from _site import CONTROL, CannotSetUp, need, run, send_signal


async def case(site):
    order = {"turbines": [0], "law": "storm_control"}
    await site.freeze(pids := site.children(("host", 1)))
    await asyncio.sleep(0.3)
    switch = asyncio.ensure_future(site.call(0, "/laws/switch", order))
    await asyncio.sleep(1 if CONTROL else 2.2)
    send_signal(pids, signal.SIGCONT)
    answer = (await switch)["answer"]
    await need(site.is_whole, "the host to return")
    if (await site.call(0, "/laws/switch", order))["status"] != 200:
        raise CannotSetUp("the replicas do not take the law at all")
    detail = answer.get("detail", "")
    return "lacks that law" in detail, f'the first answer was "{detail}", and a repeat succeeded'


run(case)
