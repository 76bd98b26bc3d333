#!/usr/bin/env python3
"""A site has two spares, and one turbine's cable is broken. One of that turbine's hosts dies, and the first spare takes
over all of its replicas that can move. Then a host dies that has nothing to do with that turbine. The second spare
runs no replica of any unit, and must take it over. With --control the cable is sound. With --disk it is sound too, but
the disk of another of that turbine's replicas fails."""
import asyncio
import resource
import sys

from lab import IS_CONTROL, PLANT, CannotSetUp, Site, need, run, until


async def main(folder):
    site = await Site(folder, turbines=5, hosts=5, spares=2, spare_after_s=2).up()
    own = site.plan["units"][0]["hosts"]
    first, second = own[0], next(host for host in range(5) if host not in own)
    port = site.plan["units"][0]["address"].split(":")[1]
    cable = [site.udp([PLANT], site.address) + f" udp sport {port}", site.udp(site.address, [PLANT]) + f" udp dport {port}"]

    async def placed():
        rows = [await site.row(turbine) for turbine in range(site.turbines)]
        hosts = [one["host"] for row in rows for one in row["replicas"]]
        return [hosts.count(host) for host in range(7)]

    async def is_left_with(host, most):
        return (await placed())[host] <= most

    if "--disk" in sys.argv and not IS_CONTROL:
        resource.prlimit(site.pids((0, 1))[0], resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    with site.cut(*[] if IS_CONTROL or "--disk" in sys.argv else cable):
        await asyncio.sleep(2)
        await site.kill(f"h{first}")
        await need(lambda: is_left_with(first, 1), "the first spare")
        await asyncio.sleep(4)
        before = await placed()
        if before[6] > 0:
            raise CannotSetUp(f"the second spare was used for the first host: {before}")
        await site.kill(f"h{second}")
        is_replaced = await until(lambda: is_left_with(second, 0), 20)
        whole = [row["whole_replicas"] for row in await site.rows()]
        return not is_replaced, f"replicas on hosts 0 to 6: {before} after host {first} died, and {await placed()} after host {second} did; whole replicas {whole}"


run(main)
