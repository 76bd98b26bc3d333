"""Histories of holds with blackouts, wrong clocks, cuts, pauses and corrupt disks.
They go on after a breach, and list every one at the end."""

import asyncio

from harness.async_site import CannotSetUp, replicas
from harness.launcher import PLANT

from trials.hold_trials import Histories
from trials.trial import Broken, Trial, trial


class FaultyHistories(Histories):
    def __init__(self, t: Trial) -> None:
        super().__init__(t)
        self.breaches: list[str] = []

    def judge(self, row: dict, asked: float) -> None:
        try:
            super().judge(row, asked)
        except Broken as error:
            turbine, story = row["turbine"], self.stories[row["turbine"]]
            name, fact = next(
                (n, f) for n, f in self.facts[turbine].items() if str(error).startswith(str(f))
            )
            at = max(i for i, text in enumerate(story) if text == fact.text)
            keys = "state run law power_limit_w parameters stop locks".split()
            before, after = "; ".join(story[max(0, at - 14) : at]), "; ".join(story[at + 1 :])
            shown = {key: row.get(key) for key in keys}
            self.breaches.append(
                f"\n * t{turbine} {fact}\n   BEFORE {before}\n   AFTER {after}\n   {shown}"
            )
            del self.facts[turbine][name]

    async def cold_start(self) -> None:
        if self.site.controls:
            for gateway in self.site.gateways:
                self.site.controls[gateway].set(
                    "wall", skew := self.draw.choice([0, 0, -3600, 3600])
                )
                self.tell(f"g{gateway[1]} clock {skew}")
        if self.draw.random() < 0.5:
            return await super().cold_start()
        up = [("gateway", n) for n in self.gateways_up()]
        await self.site.shut_down(PLANT)
        await self.site.switch_off()
        self.copies.append(await self.t.snapshot())
        copy = self.draw.choice(range(len(self.copies) - 1)[-3:])
        self.tell(f"BLACKOUT, copy {len(self.copies) - 1}, all find copy {copy}")
        self.put_back([PLANT, *(node for turbine in range(20) for node in replicas(turbine))], copy)
        for fact in (it for facts in self.facts.values() for it in facts.values()):
            fact.is_at_unit = False
        self.site.switch_on(*self.site.hosts, PLANT, *up)
        await asyncio.sleep(2)

    async def orders(self) -> None:
        async def fault() -> None:
            host = self.draw.choice(self.site.hosts)
            how = self.draw.choice(["none", "pause", "cut", "corrupt"])
            others = [one for one in self.site.addresses if one != host]
            if how == "pause":
                async with self.t.paused(*self.site.nodes_on(host)):
                    await asyncio.sleep(0.7)
            elif how == "cut":
                with self.site.cut(self.site.udp(*self.draw.sample([[host], others], 2))):
                    await asyncio.sleep(0.7)
            elif how == "corrupt":
                await self.site.switch_off(host)
                self.site.write_disks(
                    {
                        node: {
                            name: self.draw.randbytes(len(data))
                            for name, data in self.site.read_disk(node).items()
                        }
                        for node in self.site.nodes_on(host)
                    }
                )
                self.site.switch_on(host)
                await asyncio.sleep(0.6)

        await asyncio.gather(super().orders(), fault())

    async def play(self) -> None:
        try:
            await super().play()
        except CannotSetUp:
            for gateway in self.gateways_up():
                rows = await self.rows(gateway)
                print(gateway, len(rows), (await self.site.call(gateway, "/gateways"))["answer"])
                for row in [it for it in rows if it["whole_replicas"] < 3][:1]:
                    print(
                        await self.site.row(row["turbine"], gateway),
                        self.stories[row["turbine"]][-25:],
                        [it["whole_replicas"] for it in rows],
                    )
            for machine in self.site.addresses:
                print(machine, self.site.log(machine)[-300:])
            raise
        finally:
            self.t.faults.clear()
            print("".join(self.breaches))
        self.t.demand(not self.breaches, f"{len(self.breaches)} facts were lost")


@trial("P3 P6 P8", turbines=20, hosts=3, horizon=3)
async def no_history_of_holds_amid_faults_loses_an_order(t: Trial) -> None:
    await FaultyHistories(t).play()


@trial("P3 P6 P8", turbines=20, hosts=3, controlled=True)
async def no_history_of_holds_with_wrong_clocks_loses_an_order(t: Trial) -> None:
    await FaultyHistories(t).play()
