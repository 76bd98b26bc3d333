#!/usr/bin/env python3
"""All hosts and one of two plants lose power. One host boots five seconds before the others. No clock or disk is touched, so afterwards a change
for all turbines must start at the cycle that it names, or say that it is late. With --control both plants lose power."""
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
    await asyncio.sleep(5)
    named = (await site.get(0, "/summary"))["cycle"] + 30
    call = await site.saved(0, "/setpoints", {"turbines": "all", "power_limit_w": 300_000, "start_cycle": named})
    starts = [(one["start_cycle"], one.get("late", False)) for one in results(call)]
    return any(start != named and not late for start, late in starts), f"named {named}; (start, late) {starts}; answered in {call['got'] - call['sent']:.2f} s"


run(main)
