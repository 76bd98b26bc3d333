"""What the trials share. They use turbines 0 to 3, while the load keeps the others busy.

A step that only prepares the case must succeed, or the trial is not set up. Only a demand can break a promise.
"""

import asyncio
import contextlib
import os
import re
import signal
import sys
from pathlib import Path

from harness.async_site import CannotSetUp, need, outcome, replicas, results, until
from harness.launcher import ROOT, send_signal

TRIALS = {}
PASSWORD = "slack water at noon"
TIDAL = Path(os.environ.get("TIDAL_BINARY_DIR", ROOT / "build")).resolve() / "tidal"
IS_CONTROL = "--control" in sys.argv  # a trial then leaves out its fault, and should pass


class Broken(Exception):
    pass


def trial(promises, **site):
    """`site` is what its site has other than eight turbines, four hosts and two gateways."""
    def register(function):
        TRIALS[function.__name__] = promises, function, site

    return register


def told(call):
    return f"{call['method']} {call['path']} {call['body'] or ''} at g{call['gateway']} got {call['status']} {str(call['answer'])[:400]}"


def reason(call):
    return next((one.get("reason") for one in results(call)), None)


def holders(row):
    return sorted(one["holder"] for one in row.get("locks", []))


class Trial:
    def __init__(self, site, draw):
        self.site, self.draw, self.demands, self.faults = site, draw, 0, []
        self.latched = set()  # the turbines whose stop the trial has caused, and not restarted
        self.replaced = set()  # the replicas whose disks were replaced since the site was last whole

    def demand(self, holds, text):
        self.demands += 1
        if not holds:
            raise Broken(text)

    def demand_no_crash(self):
        for log in self.site.folder.glob("machines/*/log"):
            death = re.search(r".*(died of signal (?!9\b|15\b)|exited with status (?!0\b)).*", log.read_text())
            self.demand(not death, f"G1: {log.parent.name}: {death and death[0]}")

    async def load(self):
        draw, calls = type(self.draw)(0), set()
        while True:
            body = {"turbines": [draw.randrange(4, 8)], "power_limit_w": draw.randrange(150_000, 500_000)}
            calls = {call for call in calls if not call.done()}
            if len(calls) < 40:
                calls.add(asyncio.create_task(self.site.call(draw.randrange(len(self.site.gateways)), "/setpoints", body)))
            await asyncio.sleep(draw.expovariate(30))

    def unproven(self, rows):
        """The turbines that wait only for an operator's restart after a power cut."""
        return [row["turbine"] for row in rows if row.get("stop", {}).get("cause") == "unproven" and row["turbine"] not in self.latched]

    async def restart_unproven(self, gateway):
        """An operator who restarts them as soon as possible, so that a lock or a stop by order has to hold by itself."""
        while True:
            if self.site.has_cut_plant and (turbines := self.unproven(await self.site.rows(gateway))):
                await self.site.call(gateway, "/restart", {"turbines": turbines, "cause": "unproven"})
            await asyncio.sleep(0.05)

    async def beside(self):
        """All that runs beside a trial's steps."""
        await asyncio.gather(self.load(), *map(self.restart_unproven, range(len(self.site.gateways))))

    # ---- Steps ----

    def gateway(self):
        return self.draw.randrange(len(self.site.gateways))

    def watts(self):
        return self.draw.randrange(100_000, 490_000)

    async def call(self, path, body=None, gateway=None, **options):
        """Asks again while the gateway says that it is catching up."""
        gateway = self.gateway() if gateway is None else gateway
        body = await self.with_known_stops(body, gateway) if path == "/unlock" and "turbines" in body else body
        for _ in range(100):
            call = await self.site.call(gateway, path, body, **options)
            if call["status"] != 503 or results(call):
                break
            await asyncio.sleep(0.1)
        self.latched -= {one["turbine"] for one in results(call) if path == "/restart" and one["outcome"] == "saved"}
        return call

    async def with_known_stops(self, body, gateway):
        known = (await self.must("/cycles", gateway=gateway))["known_stops"]
        return body | {"known_stops": [known[turbine] for turbine in body["turbines"]]}

    async def must(self, path, body=None, gateway=None, **options):
        for _ in range(4):
            call = await self.call(path, body, gateway, **options)
            if call["status"] in (200, 201) and (call["method"] == "GET" or outcome(call) in ("saved", "done")):
                return call["answer"]
            await asyncio.sleep(0.5)
        raise CannotSetUp(told(call))

    async def set(self, turbine, gateway=None, **values):
        return (await self.must("/setpoints", {"turbines": [turbine]} | values, gateway))["results"][0]

    async def lock(self, turbine, token=None, **more):
        return await self.must("/lock", {"turbines": [turbine], "reason": "divers"} | more, token=token)

    async def user(self, name, role):
        """Makes an account, and returns a session of it."""
        await self.must("/accounts", {"name": name, "role": role, "password": PASSWORD})
        return (await self.must("/session", {"name": name, "password": PASSWORD}))["token"]

    async def row(self, turbine, fits=lambda row: "revision" in row, what="a turbine's setpoints", gateway=None):
        gateway = self.gateway() if gateway is None else gateway

        async def look():
            row = await self.site.row(turbine, gateway)
            row.pop("replicas", None)
            return row and fits(row) and row

        return await need(look, what)

    async def settled(self, turbine):
        """Its row, once no older report can still be shown."""
        await asyncio.sleep(0.6)
        return await self.row(turbine)

    async def tidal(self, *words, where=None, program=TIDAL, **environment):
        """(exit status, all that it printed). If the call is cancelled, the command is killed."""
        where = ["--dir", self.site.site] if where is None else where
        child = await asyncio.create_subprocess_exec(program, *map(str, [*words, *where]), stdin=asyncio.subprocess.DEVNULL, env=os.environ | environment,
                                                     stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT)
        try:
            text = (await child.communicate())[0].decode().strip()
        except asyncio.CancelledError:
            child.kill()
            raise
        return child.returncode, text

    async def command(self, *words, **options):
        """One that only prepares the case."""
        status, text = await self.tidal(*words, **options)
        if status:
            raise CannotSetUp(f"`tidal {words[0]}` exits with {status}: {text[-600:]}")
        return text

    @contextlib.asynccontextmanager
    async def hook(self, act):
        """A shell command for --reload or --restart, which succeeds if `async act(machine)` is true."""
        async def serve(reader, writer):
            address = (await reader.readline()).decode().strip()
            machine = next(name for name, own in self.site.addresses.items() if own == address)
            writer.write(b"0\n" if await act(machine) else b"1\n")
            writer.close()

        server = await asyncio.start_server(serve, "127.0.0.1", 0)
        port = server.sockets[0].getsockname()[1]
        with contextlib.closing(server):
            yield f"bash -c 'exec 3<>/dev/tcp/127.0.0.1/{port}; echo $TIDAL_ADDRESS >&3; read status <&3; exit ${{status:-1}}'"

    async def alarms(self, kind=None, gateway=None, show="all"):
        return [one for one in (await self.must(f"/alarms?show={show}&limit=1000", gateway=gateway))["alarms"] if kind in (None, one["kind"])]

    async def missed_cycles(self):
        await asyncio.sleep(0.4)
        return [row.get("missed_cycles") for row in await self.site.rows(self.gateway())]

    @contextlib.asynccontextmanager
    async def keeping_orders(self):
        """Locks turbine 0, stops 1, limits 2 and latches 3, and demands throughout that all of that stays."""
        async def watch():
            while True:
                for row in (await self.site.rows(self.gateway()))[:4]:
                    if row["turbine"] != 2:
                        self.demand(row["state"] not in ("starting", "generating"), f"{kept[row['turbine']]}, but it shows {row}")
                    elif "revision" in row:
                        self.demand(row["power_limit_w"] == watts, f"{kept[2]}, but it shows {row}")
                start = await self.site.call(self.gateway(), "/setpoints", {"turbines": [0], "run": True})
                self.demand(outcome(start) != "saved", f"under a lock, {told(start)}")
                await asyncio.sleep(0.05)

        await self.lock(0, holder="ann")
        await self.set(1, run=False)
        await self.set(2, power_limit_w=(watts := self.watts()))
        await self.latch(3)
        await asyncio.sleep(0.6)
        kept = ["it is locked", "it was stopped", f"its limit is {watts} W", "its stop is latched"]
        watcher = asyncio.create_task(watch())
        try:
            yield
            await self.whole()
            rows = [await self.settled(0), await self.row(1), await self.row(3)]
            self.demand(holders(rows[0]) == ["ann"] and not rows[1]["run"] and "stop" in rows[2], f"in the end it shows {rows}")
        finally:
            if watcher.done():
                watcher.result()
            watcher.cancel()

    async def raw(self, gateway, request, source="127.0.0.1"):
        """The status that these bytes get, or 0."""
        with contextlib.suppress(OSError, TimeoutError, IndexError):
            async with asyncio.timeout(15):
                reader, writer = await asyncio.open_connection(self.site.addresses["gateway", gateway], 8080, local_addr=(source, 0))
                with contextlib.closing(writer):
                    writer.write(request)
                    return int((await reader.readline()).split()[1])
        return 0

    # ---- Faults ----

    async def whole(self):
        await asyncio.sleep(0.5)  # until no report from before the fault is current
        if not await until(self.recover, 30):
            raise CannotSetUp(f"waited 30 s for the site to recover: {await self.what_is_unwell()}")

    async def what_is_unwell(self) -> list[dict[str, object]]:
        """As each gateway sees it."""
        found = []
        for gateway in range(len(self.site.gateways)):
            rows = await self.site.rows(gateway)
            states = {row["turbine"]: (row["state"], row["whole_replicas"]) for row in rows}
            found.append(await self.site.get(gateway, "/gateways") | {"turbines": states})
        return found

    async def recover(self):
        """Whether the site is whole. An engineer confirms what is behind, which no unit may be that has lost at most one disk."""
        for gateway in range(len(self.site.gateways)):
            if behind := [row for row in await self.site.rows(gateway) if "behind" in row and "generation" in row]:
                for row in behind:
                    self.demand(len(self.replaced & set(replicas(row["turbine"]))) > 1, f"P9: it lost at most one disk, but shows {row}")
                await self.site.confirm_locks(gateway, behind, keep="witnessed")
        if not await self.site.is_whole() or self.unproven(row for row in await self.site.rows(0) if "locks" not in row):
            return False
        self.replaced.clear()
        return True

    @contextlib.asynccontextmanager
    async def paused(self, *nodes):
        self.faults.append(f"pause {nodes}")
        pids = self.site.running(*nodes)
        await self.site.freeze(pids)
        try:
            yield
        finally:
            send_signal(pids, signal.SIGCONT)

    async def snapshot(self):
        return await self.site.copy_disks(*self.site.nodes_on(*self.site.addresses))

    async def reboot(self, machines, disks=None, stay_down=(), tears=False):
        """`disks` are what some of their nodes then find."""
        self.faults.append(f"reboot {list(machines)}" + f" with {len(disks or ())} disks replaced" * bool(disks))
        await self.site.switch_off(*machines)
        self.site.lose_unsynced_writes(machines, self.draw, tears)
        self.site.write_disks(disks or {})
        self.replaced |= set(disks or ())
        for machine in self.draw.sample(list(machines), len(machines)):
            if machine not in stay_down:
                self.site.switch_on(machine)

    async def shake(self, machines=None, old=None, waits=True):
        """One machine fails, and may come back with an empty disk or the old one. Or the power is cut."""
        site, machine = self.site, self.draw.choice(machines or [*self.site.hosts, *self.site.gateways])
        nodes, how = site.nodes_on(machine), self.draw.choice(["pause", "kept", "empty", "old" if old else "empty", "blackout"])
        if how == "pause":
            async with self.paused(*nodes):
                await asyncio.sleep(self.draw.choice([0.1, 0.7, 2]))
        else:
            disks = {node: old[node] if how == "old" else {} for node in nodes if how in ("empty", "old")}
            await self.reboot(list(site.addresses) if how == "blackout" else [machine], disks)
        if waits:
            await self.whole()

    async def latch(self, turbine):
        """Has the turbine latch a safe stop, and returns the stop's name."""
        self.latched.add(turbine)
        async with self.paused(*(("turbine", turbine, seat) for seat in self.draw.sample(range(3), 2))):
            await asyncio.sleep(1.2)
        return (await self.row(turbine, lambda row: "stop" in row and row["whole_replicas"] == 3, "a latched stop"))["stop"]["since"]
