#!/usr/bin/env python3
"""A host is cut from the other hosts and the plant, but the gateways still hear it. None of its replicas is at work,
so `tidal_host_up`, on which TidalHostDown pages, must be 0.
With --control the gateways do not hear it either. Belongs in tests/bugs/promises/repro."""
import asyncio
import urllib.request

from lab import IS_CONTROL, PLANT, Site, run


async def main(folder):
    site = await Site(folder, turbines=8, hosts=4).up()
    others = [PLANT, *site.hosts[1:], *site.gateways * IS_CONTROL]
    with site.cut(site.udp(["h0"], others), site.udp(others, ["h0"])):
        await asyncio.sleep(12)
        request = urllib.request.Request(f"http://{site.address['g0']}:8080/metrics", headers={"Authorization": f"Bearer {site.token}"})
        lines = [line for line in urllib.request.urlopen(request).read().decode().splitlines() if 'host="0"' in line]
        alarms = [(one["kind"], one["priority"]) for one in (await site.get(0, "/alarms"))["alarms"]]
    return 'tidal_host_up{host="0"} 0' not in lines, f"{lines[:3]}; the alarms are {alarms}"


run(main)
