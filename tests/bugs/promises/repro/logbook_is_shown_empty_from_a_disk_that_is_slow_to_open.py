#!/usr/bin/env python3
"""A logbook entry and a webhook are saved. Both gateways restart on intact disks whose syncs take 2 s, as after a power cut.
Until a gateway has read its disk it may answer 503, but not that the logbook is empty and the webhook off.
With --control the syncs take 0.1 s."""
import asyncio

from lab import IS_CONTROL, Site, need, now, run


async def main(folder):
    site, wrong = await Site(folder, turbines=2, hosts=3, preload=True).up(), {}
    await site.saved(0, "/logbook", {"text": "divers are down"})
    await site.saved(0, "/webhook", {"url": "http://127.0.0.1:9/pager", "priority": "high"})
    await site.kill(*site.gateways)
    with site.skewed("sync", 0.1 if IS_CONTROL else 2, *site.gateways):
        site.start(*site.gateways)
        began = now()
        while now() < began + 9:
            for path, text in ("/logbook", "divers"), ("/webhook", "pager"):
                if (shown := await site.get(1, path)) and text not in str(shown):
                    wrong.setdefault(path, f"200 {shown} after {now() - began:.1f} s")
            await asyncio.sleep(0.1)
    await need(site.is_whole, "the gateways")
    return bool(wrong), f"wrong answers: {wrong}; in the end the logbook has {len((await site.get(1, '/logbook'))['entries'])} entries"


run(main)
