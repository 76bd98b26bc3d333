"""Three gateways, and calls to gateway 0 are lost. The webhook gets a new URL and secret at gateway
1: `saved`. Later an engineer runs `tidal webhook set --priority high`, of which the help says
"what you leave out stays as it is". When the link is back, the URL must be the new one. A
refusal would be right too. With --apart, its own calls are lost too once the new URL is saved,
so it knows that it is out of touch. With --control nothing is cut."""

import asyncio
import sys

from _clients import all_links, tidal
from _site import CONTROL, CannotSetUp, need, run, saved

OLD, NEW = "http://127.0.0.1:18098/old", "http://127.0.0.1:18099/new"


async def case(site):
    await saved(site, 0, "/webhook", {"url": OLD, "secret": "the secret that leaked"})
    with site.cut(*([] if CONTROL else all_links(site, 0)[2:])):
        await asyncio.sleep(4)
        if (await saved(site, 1, "/webhook", {"url": NEW, "secret": "the secret that is new"}))[
            "answer"
        ]["outcome"] != "saved":
            raise CannotSetUp("the new URL was not saved")
        with site.cut(*[site.link(*site.gateways)] * ("--apart" in sys.argv and not CONTROL)):
            await asyncio.sleep(5)
            print(
                "in touch at gateway 0:",
                [one["in_touch"] for one in (await site.get(0, "/gateways"))["gateways"]],
            )
            print(
                await tidal(site, "webhook"),
                await tidal(site, "webhook", "set", "--priority", "high"),
                sep="\n",
            )
    await need(site.is_whole, "a whole site", 40)
    await asyncio.sleep(3)
    urls = [(await site.get(gateway, "/webhook"))["url"] for gateway in range(3)]
    return urls != [NEW] * 3, f"{NEW} was saved; the gateways now have {urls}"


run(case, gateways=3)
