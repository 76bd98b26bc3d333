"""Episodes of one to six overlapping faults. After each, the site must recover by the manual."""

import asyncio
import contextlib
import signal
import socket

from harness.async_site import now, replicas, until
from harness.frames import play, recording
from harness.launcher import PLANT, send_signal

RECOVERY_S = 25
MIXES = {
    "single": "replica host",  # never more than one fault at a time
    "units": "replica host host plant unit blackout spare loss split",
    "gateways": "gateway gateway gateway link link host blackout split",
    "all": "replica host host plant unit gateway gateway link link blackout spare loss split",
    "disks": "failing failing failing replica host plant unit gateway blackout",
    "clocks": "wall wall wall jump jump replica host plant unit gateway gateway link blackout",
    "power": "slow slow slow host plant unit gateway gateway link blackout blackout",  # a reboot also loses what was not synced
    "torn": "slow slow slow host plant gateway gateway link blackout blackout blackout",  # or tears it, and loses new names
    "drift": "drift drift drift back back replica host plant unit gateway blackout",
    "late": "late late late late replica unit plant gateway link blackout",
    "service": "drain drain law law keys spare replica host unit plant gateway link blackout",
    "stalls": "stall stall stall stall stall drain keys spare replica host unit plant",
    "networks": "network network network stall controllers_die replica host plant unit gateway link blackout spare loss",
    "redundant": "replica host host stall controllers_die",
    "planned": "replica host host stall controllers_die",
}
# These mixes have one failure at a time, and beside it what must count as none.
BESIDE_ONE_FAILURE = {"single": [], "redundant": ["network", "network"], "planned": ["evacuation"]}
TWO_NETWORK_MIXES = "networks", "redundant"
CONTROLLED_MIXES = "clocks", "power", "torn", "drift"


class Faults:
    def __init__(self, site, draw, mix, clients, disks):
        self.site, self.draw, self.mix, self.clients, self.disks = site, draw, mix, clients, disks
        self.hot = clients.hot
        self.faults, self.episodes, self.boots, self.copies = [], [], [], []
        self.busy = {machine: asyncio.Lock() for machine in site.addresses}
        self.drained, self.rotating = set(), asyncio.Lock()
        self.one_network = asyncio.Lock()
        self.all_nodes = site.nodes_on(*site.addresses)

    async def play(self, end):
        while now() < end:
            if len(self.copies) < 2 or self.draw.random() < 0.3:
                self.copies = self.copies[:1] + self.copies[1:][-2:]
                self.copies.append(await self.site.copy_disks(*self.all_nodes))
                await asyncio.sleep(self.draw.uniform(0.2, 2))
            self.episode = {"begin": now(), "forced": [], "confirmed": [], "emptied": []}
            self.episodes.append(self.episode)
            self.turbine = self.draw.choice(self.hot)
            count = 1 if self.mix in BESIDE_ONE_FAILURE else self.draw.choice([1, 2, 3, 4, 6])
            kinds = self.draw.choices(MIXES[self.mix].split(), k=count) + BESIDE_ONE_FAILURE.get(self.mix, [])
            await asyncio.gather(*map(self._after_a_while, kinds))
            self.episode["end"] = now()
            await asyncio.sleep(0.5)  # until no report from before the faults is current
            self.episode["recovered"] = bool(await until(self._recover, RECOVERY_S, 0.2))
            self.episode["healed"] = now()
            if not self.episode["recovered"]:
                self.episode["status"] = [await self.site.rows(0), await self.site.rows(1)]
                return
            await asyncio.sleep(self.draw.choice([0.1, 0.5, 1, 3]))

    async def _after_a_while(self, kind):
        await asyncio.sleep(self.draw.choice([0, 0.02, 0.3, 1.5, 4]) * self.draw.random())
        await getattr(self, "_" + kind)()

    async def _recover(self):
        """What an engineer does: end the blocks and holds of cold starts, undrain, and free the spare."""
        site = self.site
        for row in await site.rows(0):
            hold = row.get("hold", {})
            if hold.get("reason") == "setpoints_lost" and now() > self.episode["end"] + 2.5:
                self.episode["forced"].append(row["turbine"])
                seen = {name: hold[name] for name in ("formation", "revision")}
                await site.call(self.draw.randrange(len(site.gateways)), f"/turbines/{row['turbine']}/reform", seen)
            elif hold.get("reason") == "disks_disagree" and now() > self.episode["end"] + 2.5:
                await self._empty_old_disks(row["turbine"])
        if now() > self.episode["end"] + 2.5:
            await self._end_holds()
        if not await site.is_whole():
            return False
        for host in list(self.drained):
            if (await site.call(0, f"/hosts/{host}/undrain", {}))["status"] != 200:
                return False
            self.drained.remove(host)
        hosts = (await site.get(0, "/hosts")).get("hosts", [])
        if any(host["standing_in_for"] for host in hosts):
            await site.call(self.draw.randrange(len(site.gateways)), "/places/move", {})
            await asyncio.sleep(0.5)
            return False
        return bool(hosts)

    async def _end_holds(self):
        site, has_lost_disks = self.site, any(fault["disks"] for fault in self.faults if self.episodes[fault["episode"]] is self.episode)
        for gateway in range(len(site.gateways)):
            rows = await site.rows(gateway)
            if behind := [row for row in rows if "behind" in row and "generation" in row]:
                self.episode["confirmed"] += [row["turbine"] for row in behind]
                await site.confirm_locks(gateway, behind, keep="witnessed")
            if has_lost_disks and any(row.get("awaits_export_limit") for row in rows):
                if (await site.get(gateway, "/export-limit")).get("state") == "unknown":
                    self.clients.is_limit_lost.set()

    async def _empty_old_disks(self, turbine):
        """Only those that this episode put back from a copy, and only once, so the judge has nothing more to excuse."""
        fates = {node: fate for fault in self.faults if self.episodes[fault["episode"]] is self.episode for node, fate in fault["disks"]}
        if sum(node in replicas(turbine) for node in fates) < 2:
            return  # P9 allows no block for one lost disk
        nodes = [node for node, fate in fates.items() if node in replicas(turbine) and fate == "old" and node not in self.episode["emptied"]]
        self.episode["emptied"] += self.site.with_their_groups(nodes)
        pids = self.site.running(*nodes)
        await self.site.freeze(pids)
        self.site.write_disks(dict.fromkeys(nodes, {}))
        send_signal(pids, signal.SIGKILL)

    # ---- What is hit ----

    def _length(self):
        return self.draw.choice([0.02, 0.05, 0.15, 0.3, 0.45, 0.7, 1.2, 2.5, 5]) * self.draw.uniform(0.8, 1.2)

    def _a_host(self):
        return self.site.machine_of(("turbine", self.turbine, self.draw.randrange(3)))

    def _replica(self):
        seat = self.draw.randrange(3)
        nodes = [("turbine", turbine, seat) for turbine in {self.turbine, *self.draw.sample(self.hot, 3)}]
        return self.draw.choice([self._pause, self._crash])(self.site.with_their_groups(nodes))

    def _unit(self):
        nodes = [("turbine", self.turbine, seat) for seat in self.draw.sample(range(3), self.draw.choice([2, 3]))]
        return self.draw.choice([self._pause, self._crash])(self.site.with_their_groups(nodes))

    def _host(self):
        return self._machines([self._a_host()])

    def _plant(self):
        return self._machines([PLANT])

    def _gateway(self):
        return self._machines(self._some_gateways([1, 1, 1, 2, len(self.site.gateways)] if self.site.gateways[2:] else [1, 1, 1, 1, 2]))

    def _some_gateways(self, counts):
        return self.draw.sample(self.site.gateways, self.draw.choice(counts))

    def _spare(self):
        return self._reboot([self._a_host()], self.draw.uniform(4, 7))

    def _blackout(self):
        return self._reboot(list(self.site.addresses), self._length())

    def _machines(self, machines):
        how = self.draw.choice(["pause", "crash", "reboot", "cut", "cut"])
        if how in ("pause", "crash"):
            return getattr(self, "_" + how)(self.site.nodes_on(*machines))
        return self._reboot(machines, self._length()) if how == "reboot" else self._cut(machines)

    # ---- How. A fault is possibly in force from `begin` to `end`, and certainly from `held` to `freed` ----

    @contextlib.asynccontextmanager
    async def _fault(self, kind, nodes, machines=()):
        async with contextlib.AsyncExitStack() as stack:
            for machine in sorted(set(machines)):
                await stack.enter_async_context(self.busy[machine])
            fault = {"kind": kind, "nodes": nodes, "disks": [], "episode": len(self.episodes) - 1}
            self.faults.append(fault)
            fault["begin"] = now()
            yield fault
            fault["end"] = now()

    async def _hold(self, fault, length_s):
        fault["held"] = now()
        await asyncio.sleep(length_s)
        fault["freed"] = now()

    async def _pause(self, nodes):
        async with self._fault("pause", nodes, map(self.site.machine_of, nodes)) as fault:
            pids = self.site.running(*nodes)
            await self.site.freeze(pids)
            await self._hold(fault, self._length())
            send_signal(pids, signal.SIGCONT)
            fault["certain"] = len(pids) == len(nodes)

    async def _crash(self, nodes):
        """The supervisor starts them again at once."""
        async with self._fault("crash", nodes, map(self.site.machine_of, nodes)) as fault:
            pids = self.site.running(*nodes)
            if len(pids) == len(nodes) and self.draw.random() < 0.6:
                await self.site.freeze(pids)
                self._damage(fault, [nodes])
            send_signal(pids, signal.SIGKILL)
            await asyncio.sleep(0.05)

    async def _stall(self):
        """A host's controllers stall, and then go on or die. Their disks may be damaged meanwhile."""
        site, host = self.site, self._a_host()
        nodes, dies = site.nodes_on(host), self.draw.random() < 0.4
        async with self._fault("crash" if dies else "pause", nodes, [host]) as fault:
            await site.freeze(pids := site.running(*nodes))
            if dies and len(pids) == len(nodes):
                self._damage(fault, [nodes])
            await self._hold(fault, self._length())
            send_signal(pids, signal.SIGKILL if dies else signal.SIGCONT)
            await asyncio.sleep(0.05)

    async def _controllers_die(self):
        """With no stall first, so that the next ones start while their replicas are still members."""
        nodes = self.site.nodes_on(host := self._a_host())
        async with self._fault("crash", nodes, [host]):
            send_signal(self.site.running(*nodes), signal.SIGKILL)
            await asyncio.sleep(0.05)

    async def _network(self):
        """One network at a time loses some or all: everywhere, or to or from some machines."""
        site, network, everyone = self.site, self.draw.randrange(2), list(self.site.addresses)
        some = self.draw.choice([everyone, everyone, [PLANT], [self._a_host()], self.draw.sample(everyone, 4)])
        ways = self.draw.choice([(1, -1), (1, -1), (1,), (-1,)])
        chance = self.draw.choice(["", "", " numgen random mod 100 < 50"])
        async with self.one_network, self._fault(f"network {network}", []) as fault:
            fault["rules"] = [site.udp(*(some, everyone)[::way], network) + chance for way in ways]
            fault["rules"] += [site.link(*site.gateways, network=network) + chance] * (some is everyone)
            with site.cut(*fault["rules"]):
                await self._hold(fault, 1 + self._length())
            await asyncio.sleep(0.02)  # or one copy of a frame could meet this cut, and the other the next

    async def _reboot(self, machines, down_s):
        site, is_blackout = self.site, len(machines) == len(self.site.addresses)
        kind = "blackout" if is_blackout else "reboot"
        async with self._fault(kind, site.nodes_on(*machines), machines) as fault:
            await site.switch_off(*machines)
            if self.mix in ("power", "torn"):
                site.lose_unsynced_writes(machines, self.draw, self.mix == "torn")
            hit = self.draw.sample(machines, self.draw.choice([0, 1, 2, 3, 5])) if is_blackout else machines
            self._damage(fault, [site.nodes_on(machine) for machine in hit], is_blackout)
            if is_blackout:
                self.end_boot()
            await self._hold(fault, down_s)
            fault["certain"] = True
            for machine in self.draw.sample(machines, len(machines)):
                site.switch_on(machine)
                await asyncio.sleep(self.draw.choice([0, 0, 0.05, 0.3]))

    def end_boot(self):
        self.boots.append({"folder": self.site.end_boot().name, "end": now()})

    async def _cut(self, machines):
        site = self.site
        others = [machine for machine in site.addresses if machine not in machines]
        if self.draw.random() < 0.4:
            others = self.draw.sample(others, len(others) // 2)
        rules = [site.udp(machines, others), site.udp(others, machines)]
        rules = self.draw.choice([rules, rules, rules[:1], rules[1:]])
        unreachable = self.site.gateways if machines[0] in self.site.gateways and self.draw.random() < 0.4 else []
        if unreachable:
            rules.append(site.link(*unreachable))
        async with self._fault("cut", site.nodes_on(*machines)) as fault:
            fault["rules"], fault["unreachable"] = rules, unreachable
            with site.cut(*rules):
                await self._hold(fault, self._length() * (2 if machines[0] in self.site.gateways else 1))

    async def _failing(self):
        """One machine's writes fail, and it may stall meanwhile. It has time to save again before anything kills it."""
        machine = self.draw.choice([self._a_host(), self._a_host(), PLANT, *self.site.gateways])
        async with self._fault("failing", self.site.nodes_on(machine), [machine]) as fault:
            with self.site.failing_disks(machine):
                await self._hold(fault, 2 * self._length())
                pids = self.site.children(machine) if self.draw.random() < 0.5 else []
                await self.site.freeze(pids)
                await asyncio.sleep(0.08)
                send_signal(pids, signal.SIGCONT)
                await asyncio.sleep(self._length())
            await asyncio.sleep(1.5)

    async def _skew(self, control, seconds, machines, length_s):
        async with self._fault(control, self.site.nodes_on(*machines)) as fault:
            fault["seconds"] = seconds
            with self.site.skewed(control, seconds, *machines):
                await self._hold(fault, length_s)

    def _slow(self):
        machines = self.draw.choice([[self._a_host()], self.site.hosts, [PLANT], self._some_gateways([1, 2]), list(self.site.addresses)])
        return self._skew("sync", self.draw.choice([0.02, 0.1, 0.4, 2, 60]), machines, 2 + self._length())

    def _wall(self):
        """A wall clock is set wrong, and later right again."""
        machines = self.draw.choice([[self._a_host()], [PLANT], self._some_gateways([1]), self._some_gateways([1, 2])])
        return self._skew("wall", self.draw.choice([-1, 1]) * self.draw.choice([0.03, 0.5, 5, 90, 1800]), machines, 2 * self._length())

    async def _drift(self):
        """A host's or a gateway's oscillator runs faster or slower than the config allows, and keeps what it has gained."""
        machine = self.site.controls[name := self.draw.choice([self._a_host(), self._a_host(), *self._some_gateways([1])])]
        rate = self.draw.choice([-1, 1]) * self.draw.choice([0.0005, 0.002, 0.01, 0.05])
        async with self._fault("drift", self.site.nodes_on(name)) as fault:
            fault["seconds"], last, end = rate, now(), now() + 1 + self._length()
            while last < end:
                await asyncio.sleep(0.002)
                passed, last = now() - last, now()
                machine.set("monotonic", machine.seconds["monotonic"] + rate * passed)

    def _back(self):
        return self._jump([-0.0004, -0.002, -0.013, -0.2, -1])

    async def _jump(self, lengths_s=(0.0004, 0.002, 0.013, 0.2, 3, 100)):
        """A host's oscillator leaps, for good."""
        machine = self.site.controls[name := self._a_host()]
        async with self._fault("jump", self.site.nodes_on(name)) as fault:
            fault["seconds"] = self.draw.choice(lengths_s)
            machine.set("monotonic", machine.seconds["monotonic"] + fault["seconds"])
            await self._hold(fault, 0.1)

    async def _late(self):
        """What some machines send is held up, and arrives later in another order."""
        site, machines = self.site, self.draw.choice([self._some_gateways([1, 2]), self._some_gateways([1]), [self._a_host()], [PLANT]])
        sources = {socket.inet_aton(address) for address in site.addresses_of(machines)}
        async with self._fault("late", site.nodes_on(*machines)) as fault:
            for _ in range(self.draw.choice([1, 4])):
                with recording() as packets, site.cut(site.udp(machines, site.addresses)):
                    await self._hold(fault, self.draw.choice([0.02, 0.05, 0.2]))
                held = [packet for packet in packets if packet[12:16] in sources]
                await asyncio.sleep(self.draw.choice([0, 0.05, 0.2, 0.4, 2]))
                await play(self.draw.sample(held, len(held)))

    async def _drain(self):
        """It is no failure, so it names no node."""
        host, gateways = self._a_host()[1], range(len(self.site.gateways))
        async with self._fault("drain", []) as fault:
            await self.site.call(self.draw.choice(gateways), f"/hosts/{host}/drain", {})
            await self._hold(fault, self._length())
        self.drained.add(host)

    async def _evacuation(self):
        """A host is drained, and is switched off if all its replicas have moved. It names no node."""
        site, host = self.site, self._a_host()
        async with self._fault("drain", []):
            status = await asyncio.to_thread(site.exit_status_of, "drain", host[1])
        hosts = (await site.get(0, "/hosts")).get("hosts")
        if status == 0 and hosts and not hosts[host[1]]["replicas"]:
            async with self._fault("evacuated", [], [host]) as fault:
                await site.switch_off(host)
                await self._hold(fault, self._length())
                site.switch_on(host)
        async with self._fault("undrain", []):
            await asyncio.to_thread(site.exit_status_of, "undrain", host[1])

    async def _law(self):
        body = {"turbines": self.hot, "law": self.draw.choice(["storm_control", "pitch_and_brake"])}
        async with self._fault("law", []):
            await self.site.call(self.draw.randrange(len(self.site.gateways)), "/laws/switch", body)

    async def _keys(self):
        """One step of a rotation. A machine that is out is reloaded when it is back."""
        async with self.rotating, self._fault("keys", []):
            await asyncio.to_thread(self.site.run_tidal, "keys", "rotate", "--dir", self.site.site)
            for machine in self.draw.sample(list(self.site.addresses), len(self.site.addresses)):
                async with self.busy[machine]:
                    await asyncio.sleep(0.1)  # one that has just been started would die of the signal
                    await self.site.redeploy(machine)

    async def _link(self):
        unreachable = self._some_gateways([1, len(self.site.gateways)])
        rule = self.site.link(*unreachable)
        async with self._fault("link", []) as fault:
            fault["rules"], fault["unreachable"] = [rule], unreachable
            with self.site.cut(rule):
                await self._hold(fault, 2 * self._length())

    async def _split(self):
        """Each gateway is left with some of the hosts. Or the hosts stay connected among themselves."""
        site, hosts = self.site, [machine for machine in self.site.addresses if machine[0] == "host"]
        some = self.draw.sample(hosts, self.draw.randint(1, len(hosts) - 1))
        rest, is_total = [host for host in hosts if host not in some], self.draw.random() < 0.4
        pairs = [([("gateway", 0)], rest), ([("gateway", 1)], some)] + [(some, [*rest, PLANT])] * is_total
        async with self._fault("split", site.nodes_on(*self.site.gateways, *some * is_total)) as fault:
            fault["unreachable"] = self.site.gateways
            fault["rules"] = [site.link(*self.site.gateways)] + [site.udp(*pair[::way]) for pair in pairs for way in (1, -1)]
            with site.cut(*fault["rules"]):
                await self._hold(fault, 2 * self._length())

    async def _loss(self):
        machines = self.draw.choice([list(self.site.addresses), self.site.gateways, [self._a_host()], [PLANT]])
        chance = f" numgen random mod 100 < {self.draw.choice([5, 20, 50, 80])}"
        async with self._fault("loss", self.site.nodes_on(*machines)) as fault:
            fault["rules"] = [self.site.udp(*(machines, self.site.addresses)[::way]) + chance for way in (1, -1)]
            with self.site.cut(*fault["rules"]):
                await self._hold(fault, self._length())

    def _damage(self, fault, groups, is_blackout=False):
        """Each group's disks share one fate. After a blackout, all may be restored from one old copy."""
        copy = self.draw.choice(self.copies)
        fates = [(nodes, self.draw.choice(["kept", "kept", "empty", "old", "old", "corrupt"])) for nodes in groups]
        if is_blackout and self.draw.random() < 0.2:
            fates = [([node for node in self.all_nodes if node[0] != "gateway"], "old")]
        for nodes, fate in fates:
            for node in nodes if fate != "kept" and self.disks else []:
                files = {"empty": {}, "old": copy[node], "corrupt": self.site.read_disk(node)}[fate]
                if fate == "corrupt":
                    files = {name: self._corrupted(content) for name, content in files.items()}
                self.site.write_disks({node: files})
                fault["disks"].append([node, fate])
        fault["damaged"] = now()

    def _corrupted(self, content):
        content, how = bytearray(content or b"\0"), self.draw.choice(["bits", "bits", "short", "noise"])
        if how == "bits":
            places = (self.draw.randrange(len(content)) for _ in range(20_000))
            for place in [place for place in places if content[place]][:3]:
                content[place] ^= 1 << self.draw.randrange(8)
            return content
        return content[: self.draw.randrange(len(content))] if how == "short" else self.draw.randbytes(len(content))
