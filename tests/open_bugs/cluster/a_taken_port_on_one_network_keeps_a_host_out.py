"""A host restarts while another program has its port on the second network. It must serve on the
first (N1).

--control: the port is free.
"""

import asyncio
import socket

from _site import IS_CONTROL, run, until

HOST, FIRST_PORT = ("host", 0), 20000


async def case(trial):
    site = trial.site
    await site.shut_down(HOST)
    await asyncio.sleep(1)
    with socket.socket(type=socket.SOCK_DGRAM) as other:
        if not IS_CONTROL:
            other.bind((site.addresses_of([HOST], network=1)[0], FIRST_PORT))
        site.switch_on(HOST)
        is_back = await until(site.is_whole, 15)
    trial.demand(is_back, f"after 15 s the host is still out: {site.log(HOST)[-150:]}")


run(case, turbines=1, hosts=3, networks=2)
