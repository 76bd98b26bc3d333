#!/usr/bin/env python3
"""All hosts and one of two plants lose power. One host boots five seconds before the others. Later the export limit is raised by a ramp of
half an hour, and a gateway is restarted until it shows that ramp as over, ten times at most. Then the other stops. The farm must keep to
the ramp. With --control both plants lose power."""
import asyncio
import subprocess

from lab import IS_CONTROL, PLANT, Site, need, results, run


class TwoPlants(Site):
    def __setattr__(self, name, value):
        super().__setattr__(name, value | {"p1": "127.9.9.2"} if name == "address" and PLANT in value else value)

    def start(self, *machines):
        for machine in machines or self.address:
            if machine == "p1":
                words = [self.program, "host", "--config", self.home(machine) / "array.toml", "--plant", "1"]
                self.services[machine] = subprocess.Popen(words, stdout=subprocess.DEVNULL)
            else:
                super().start(machine)


async def main(folder):
    site = await TwoPlants(folder, turbines=6, hosts=3).up()
    await asyncio.sleep(2)
    plants = ["p1", PLANT] if IS_CONTROL else ["p1"]
    await site.kill(*site.hosts, *plants)
    await asyncio.sleep(1)
    site.start(*plants, "h0")
    await asyncio.sleep(5)
    site.start("h1", "h2")
    await need(site.is_whole, "the cold start")
    await asyncio.sleep(1)
    await site.call(0, "/restart", {"turbines": "all"})
    await site.call(0, "/export-limit", {"limit_w": 600_000, "ramp_w_s": 10**9})
    await asyncio.sleep(12)
    await site.call(0, "/export-limit", {"limit_w": 2_400_000, "ramp_w_s": 1000})
    for restarts in range(1, 11):
        await site.terminate("g1")
        site.start("g1")
        await need(site.is_whole, "the gateway")
        if (await site.get(1, "/export-limit"))["state"] == "limited":
            break
    targets = [(await site.get(gateway, "/export-limit"))["target_w"] for gateway in (0, 1)]
    await site.terminate("g0")
    await asyncio.sleep(8)
    output_w = (await site.get(1, "/export-limit"))["output_w"]
    return output_w > 1.2 * targets[0], f"after {restarts} restarts the gateways' targets were {targets}; with gateway 1 alone the farm gives {output_w} W"


run(main)
