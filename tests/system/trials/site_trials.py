"""Spares, drains, growth, upgrades, keys and laws, each beside a lock, a stop, a limit and a latched stop."""

import asyncio
import contextlib
import resource

from harness.async_site import CannotSetUp, now, outcome, until
from harness.launcher import NEXT_BUILD, PLANT, REHEARSAL_FORMAT
from harness.stalls import StallDetector
from trials.backup_trials import back_up
from trials.trial import PASSWORD, TIDAL, Trial, holders, told, trial


async def stage(t, *words, with_power_cuts=False):
    """Runs `tidal grow` or `tidal retire`, which is first killed once or twice."""
    async with t.hook(t.site.redeploy) as reload:
        for limit_s in [t.draw.uniform(0.05, 1.5) for _ in range(t.draw.randint(1, 2))]:
            t.faults.append(f"{words[0]} killed after {limit_s:.2f} s")
            with contextlib.suppress(TimeoutError):
                if (await asyncio.wait_for(t.tidal(*words, "--reload", reload), limit_s))[0] == 0:
                    break
            await asyncio.sleep(0.5)
            if with_power_cuts:
                await t.reboot(list(t.site.services))
                await asyncio.sleep(3)
        else:
            status, text = await t.tidal(*words, "--reload", reload)
            t.demand(status == 0, f"the repeat of `tidal {words[0]}` exits with {status}: {text[-600:]}")
    t.site.read_plan()


async def grow(t, turbines, **options):
    host = ("host", len(t.site.hosts))
    await stage(t, "grow", "--turbines", turbines, "--hosts", t.site.give_address(host), **options)
    t.site.hosts.append(host)
    t.site.turbines = turbines


async def demand_running(t, turbines, after):
    rows = await t.site.rows(t.gateway())
    t.demand(all(rows[turbine]["condition"] == "commanded" for turbine in turbines), f"after {after} the turbines are {[row['state'] for row in rows]}")


@trial("G5 P11")
async def growth_and_a_hosts_retirement_keep_every_order(t):
    site = t.site
    async with t.keeping_orders():
        await grow(t, 11, with_power_cuts=t.draw.random() < 0.7)
        await t.whole()
        await demand_running(t, range(4, 11), "the growth")
        host = t.draw.choice(site.hosts)
        await stage(t, "retire", "--host", host[1], with_power_cuts=t.draw.random() < 0.7)
        await site.switch_off(host)
        site.hosts.remove(host)
        del site.addresses[host]
        await t.whole()
        await demand_running(t, range(4, 11), "the retirement")
        await t.reboot(list(site.addresses))


@trial("G5 O8")
async def a_stop_of_all_reaches_turbines_that_a_gateway_has_not_been_told_of(t):
    """One gateway's reload fails, so the growth stops and the array runs on."""
    async def reload_the_others(machine):
        return machine != ("gateway", behind) and await t.site.redeploy(machine)

    behind = t.gateway()
    async with t.hook(reload_the_others) as reload:
        await t.tidal("grow", "--turbines", 12, "--reload", reload)
    await asyncio.sleep(4)
    stop = await t.call("/setpoints", {"turbines": "all", "run": False}, behind)
    await asyncio.sleep(3)
    running = [row["turbine"] for row in await t.site.rows(1 - behind) if row["state"] in ("starting", "generating")]
    t.demand(stop["status"] != 200 or not running, f"the turbines {running} run, though {told(stop)[:120]}")


@trial("G5 G9")
async def a_retired_turbine_is_at_rest_and_no_restore_starts_it(t):
    await t.lock(2, holder="ann")
    await t.set(3, power_limit_w=(watts := t.watts()))
    await asyncio.sleep(0.6)
    file, last = await back_up(t), {}

    async def watch():
        while True:
            last.update(row if "pitch_mdeg" in (row := await t.site.row(1)) else {})
            await asyncio.sleep(0.05)

    watcher = asyncio.create_task(watch())
    await stage(t, "retire", "--turbine", 1)
    watcher.cancel()
    t.demand(not last["run"] and last["speed_urad_s"] < 100_000, f"it was retired as {last}")
    await t.set(3, power_limit_w=t.watts())
    await t.reboot(list(t.site.addresses))
    await t.whole()
    status, text = await t.tidal("restore", file, "--setpoints", "--ledgers")
    await asyncio.sleep(0.6)
    rows = await t.site.rows(t.gateway())
    t.demand(status == 0 and rows[1]["state"] == "retired" and holders(rows[2]) == ["ann"] and rows[3]["power_limit_w"] == watts, f"{rows[:4]}, after {status}: {text}")
    t.demand(outcome(start := await t.call("/setpoints", {"turbines": [1], "run": True})) != "saved", told(start))
    t.demand((await t.tidal("backup", file))[0] == 0, "no backup can be made of a site with a retired turbine")


async def roll(t, program=TIDAL, **build):
    t.site.tidal = program

    async def restart(machine):
        await t.site.shut_down(machine)
        t.site.switch_on(machine, **build)
        return True

    async with t.hook(restart) as command:
        return await t.tidal("upgrade", "--config", t.site.site / "array.toml", "--restart", command, "--even-if-current", program=program, **build)


@trial("G3 G6", hosts=3, spares=1)
async def an_upgrade_evacuates_each_host_in_turn(t):
    evacuated = set()

    async def watch():
        while True:
            for gateway in 0, 1:
                hosts = (await t.site.get(gateway, "/hosts")).get("hosts", [])
                evacuated.update(host["host"] for host in hosts if host["evacuated"] == 8)
            await asyncio.sleep(0.05)

    async with t.keeping_orders():
        watcher = asyncio.create_task(watch())
        status, text = await roll(t, **NEXT_BUILD)
        watcher.cancel()
        t.demand(status == 0, f"the upgrade exits with {status}: {text[-600:]}")
        t.demand(evacuated == {0, 1, 2}, f"the hosts {evacuated} were evacuated")
        t.demand(not (spare := (await t.must("/hosts"))["hosts"][3])["replicas"], f"afterwards the spare is {spare}")


@trial("G6 P11")
async def an_upgrade_rolls_both_ways_and_a_format_is_never_lowered(t):
    site = t.site
    async with t.keeping_orders():
        for build in NEXT_BUILD, {}, NEXT_BUILD:
            status, text = await roll(t, **build)
            t.demand(status == 0, f"the upgrade to {build} exits with {status}: {text[-600:]}")
            await demand_running(t, range(4, 8), f"the upgrade to {build}")
        site.installed = NEXT_BUILD
        await t.reboot([PLANT])
        await t.whole()
        before = (await t.must("/hosts"))["formats"]
        if t.draw.random() < 0.7:
            raising = asyncio.create_task(t.tidal("raise-format", **NEXT_BUILD))
            await asyncio.sleep(t.draw.uniform(0.03, 0.15))
            await t.reboot(list(site.addresses))
            await raising
            await t.whole()
        await t.command("raise-format", **NEXT_BUILD)
        raised = (await t.must("/hosts"))["formats"]
        t.demand(raised == [{"format": REHEARSAL_FORMAT, "units": 8}], f"the formats were {before}, and are {raised}")
        t.demand((await roll(t))[0] == 1, "the older build is rolled out after the raise")
        await site.switch_off(host := t.draw.choice(site.hosts))
        disks = {node: site.read_disk(node) for node in site.nodes_on(host)}
        site.switch_on(host, TIDAL_ACT_AS_NEXT_BUILD="")
        await asyncio.sleep(2)
        await site.switch_off(host)
        t.demand(all(site.read_disk(node)["store"] == files["store"] for node, files in disks.items()), "the older build overwrote a store")
        (site.home(host) / "log").unlink()  # its nodes were right to exit
        await t.reboot(list(site.addresses))
        await t.whole()
        t.demand((after := (await t.must("/hosts"))["formats"]) == raised, f"after a power cut the formats are {after}")


@trial("G6 P11 C2 C3 A7 X3 O2", build="previous")
async def a_planned_stop_keeps_what_the_previous_release_saved(t):
    """The previous release makes the site. It saves one of everything, and this one must still have it all."""
    site, previous, saved = t.site, t.site.tidal, []

    async def save():
        name = f"user{len(saved)}"
        session = await t.user(name, "operator")
        token, revoked = [await t.must("/tokens", {"name": f"{name}{n}"}, token=session) for n in range(2)]
        await t.must(f"/tokens/{revoked['id']}", method="DELETE")
        await t.must("/logbook", {"text": name})
        await t.lock(4, session, reason=name)
        await t.must("/export-limit", {"limit_w": (limit_w := 8 * t.watts()), "ramp_w_s": 1_000_000})
        await t.must("/parameters", {"turbines": [5], "parameters": {"cut_out_mm_s": (cut_out := t.draw.randrange(2700, 2900))}})
        order = {"turbines": [6], "speed_limit_urad_s": t.draw.randrange(900_000, 1_200_000)}
        revision = (await t.must("/setpoints", order, key=name))["results"][0]["revision"]
        saved.append((name, token["token"], revoked["token"], order, revision, limit_w, cut_out))

    async def demand_all(after):
        await t.whole()
        await asyncio.sleep(1)
        for gateway in 0, 1:
            for name, token, revoked, order, revision, *_ in saved:
                uses = [await t.call("/session", gateway=gateway, token=token), await t.call("/session", gateway=gateway, token=revoked),
                        await t.call("/session", {"name": name, "password": PASSWORD}, gateway)]
                t.demand([use["status"] for use in uses] == [200, 401, 201], f"after {after}, {list(map(told, uses))}")
                for path in "/logbook", "/audit?action=lock&limit=1000", "/locks":
                    t.demand(name in str(shown := await t.must(path, gateway=gateway)), f"after {after}, {path} at g{gateway} lacks {name}: {shown}")
                repeat = await t.call("/setpoints", order, gateway, key=name)
                t.demand(outcome(repeat) == "saved" and repeat["answer"]["results"][0]["revision"] == revision, f"after {after}, revision {revision} again: {told(repeat)}")
            export, parameters = await t.must("/export-limit", gateway=gateway), (await t.must("/parameters", gateway=gateway))["turbines"][5]["parameters"]
            t.demand((export["limit_w"], parameters["cut_out_mm_s"]) == saved[-1][-2:] and export["in_force"], f"after {after}, {export} and {parameters}, not {saved[-1][-2:]}")
            t.demand(holders(row := await t.row(4, gateway=gateway)) == [one[0] for one in saved], f"after {after}, it shows {row}")

    async with t.keeping_orders():
        await save()
        status, text = await roll(t, TIDAL)
        t.demand(status == 1 and "stop the whole site" in text, f"a rolling upgrade exits with {status}: {text[-600:]}")
        await t.reboot(list(site.addresses))
        await demand_all("the planned stop")
        await demand_running(t, range(5, 8), "the planned stop")
        lost = t.draw.choice([*site.hosts, *site.gateways])
        await t.reboot(list(site.addresses), {node: {} for node in site.nodes_on(lost)})
        await demand_all(f"a power cut that emptied {lost}")
        await save()
        t.demand((await roll(t, previous))[0] != 0, "the previous release is rolled out after the planned stop")
        await site.switch_off(host := t.draw.choice(site.hosts))
        disks = {node: site.read_disk(node) for node in site.nodes_on(host)}
        site.switch_on(host)
        await asyncio.sleep(2)
        await site.switch_off(host)
        t.demand(all(site.read_disk(node)["store"] == files["store"] for node, files in disks.items()), "the previous release overwrote a store")
        (site.home(host) / "log").unlink()  # its nodes were right to exit
        site.tidal = TIDAL
        await t.reboot(list(site.addresses))
        await demand_all("a power cut")


@trial("G7")
async def keys_rotate_with_no_restart_and_shut_out_a_stolen_machine(t):
    site, stolen = t.site, t.draw.choice(t.site.hosts)
    keyring = site.home(stolen) / "keyring"
    async with t.keeping_orders():
        old, pids = keyring.read_bytes(), sorted(site.children(*site.addresses))
        keyring.write_bytes(t.draw.choice([old[: len(old) // 2], (site.home(PLANT) / "keyring").read_bytes()]))
        t.demand(not await site.reread(stolen), "a bad keyring is taken")
        for _ in range(3):
            await t.command("keys", "rotate")
            for machine in t.draw.sample(list(site.addresses), len(site.addresses)):
                t.demand(await site.redeploy(machine), f"{machine} refuses its new keyring")
        t.demand(sorted(site.children(*site.addresses)) == pids and await until(site.is_whole, 3), "a node restarted or is cut off")
        await demand_running(t, range(4, 8), "the rotation")
        new = keyring.read_bytes()
        await site.switch_off(stolen)
        keyring.write_bytes(old)
        site.switch_on(stolen)
        await asyncio.sleep(3)
        shown = (await t.must("/hosts"))["hosts"][stolen[1]]
        t.demand(shown["whole"] == 0, f"with its old keys, the host is {shown}")
        keyring.write_bytes(new)
        await t.reboot([stolen])


@trial("G5 P9 P11", turbines_per_station=4, turbines_per_controller=4, networks=2)
async def groups_keep_every_order_through_new_keys_an_empty_host_growth_and_a_retirement(t):
    """The latch of turbine 3 stops the whole first group."""
    site, everyone = t.site, list(t.site.addresses)
    async with t.keeping_orders():
        pids = sorted(site.children(*everyone))
        with site.cut(site.udp(everyone, everyone, network=0)):
            await asyncio.sleep(1)
        for _ in range(3):
            await t.command("keys", "rotate")
            for machine in everyone:
                t.demand(await site.redeploy(machine), f"{machine} refuses its new keyring")
        t.demand(sorted(site.children(*everyone)) == pids and await until(site.is_whole, 3), "a node restarted or is cut off")
        host = site.machine_of(("turbine", 0, 0))
        await t.reboot([host], dict.fromkeys(site.nodes_on(host), {}))
        await t.whole()
        await demand_running(t, range(4, 8), "the rotation, and the loss of a network and a disk")
        await grow(t, 14)
        await stage(t, "retire", "--turbine", 4)
        await t.whole()
        await demand_running(t, range(5, 14), "the growth, and the retirement of a group's first turbine")
    config = site.site / "array.toml"
    config.write_text(config.read_text().replace("turbines_per_controller = 4", "turbines_per_controller = 2"))
    status, text = await t.tidal("init", site.site, where=[])
    t.demand(status == 2 and "set it back to 4" in text, f"with other groups, `tidal init` exits with {status}: {text}")


@trial("G11")
async def a_machine_with_another_schedule_is_refused(t):
    site, host = t.site, t.draw.choice(t.site.hosts)
    config = site.home(host) / "array.toml"
    true = config.read_text()
    for old, new in ("horizon_cycles = 0", "horizon_cycles = 2"), ("ride_through_ms = 500", "ride_through_ms = 900"):
        config.write_text(true.replace(old, new))
        await t.reboot([host])
        await asyncio.sleep(2.5)
        shown = (await t.must("/hosts"))["hosts"][host[1]]
        t.demand(shown["whole"] == 0 and site.services[host].poll() == 1, f"with {new} the host is {shown}, and exits with {site.services[host].poll()}")
        await demand_running(t, range(8), new)
    config.write_text(true.replace("network_delay_us = 150", "network_delay_us = 900\nclock_bound_us = 250"))
    t.demand((await t.tidal("plan", "--config", config, where=[]))[0] == 2, "a delay that does not fit is planned")


@trial("G11")
async def a_host_with_other_ratings_serves_no_turbine_and_raises_an_alarm(t: Trial) -> None:
    """Ratings may change in service, so such a host does not exit."""
    site, host = t.site, t.draw.choice(t.site.hosts)
    config = site.home(host) / "array.toml"
    config.write_text(config.read_text().replace("power_w = 500000", "power_w = 490000"))
    await t.reboot([host])
    await asyncio.sleep(2.5)

    async def is_alarmed() -> bool:
        shown = (await t.must("/hosts"))["hosts"][host[1]]
        t.demand(shown["whole"] == 0, f"with other ratings the host is {shown}")
        return bool(await t.alarms("types_differ"))

    t.demand(await until(is_alarmed, 30), f"the alarms are {await t.alarms()}")
    await demand_running(t, range(8), "a host's start with other ratings")


@trial("G10 P11")
async def a_law_is_switched_for_good_and_lifts_no_stop(t):
    async with t.keeping_orders():
        for law in "storm_control", "pitch_and_brake":
            async with t.paused(("turbine", 5, t.draw.randrange(3))):
                await asyncio.sleep(0.6)
                t.demand((early := await t.call("/laws/switch", {"turbines": [5], "law": law}))["status"] != 200, f"with a replica away, {told(early)}")
            await t.whole()
            await t.command("law", "rollout", law, "--all", "--untested")
            await t.reboot(list(t.site.addresses), {node: {} for node in t.site.nodes_on(t.draw.choice(t.site.hosts))})
            await t.whole()
            await asyncio.sleep(0.6)
            t.demand((laws := {row.get("law") for row in await t.site.rows(t.gateway())}) == {law}, f"{law} was rolled out, but they run {laws}")


@trial("G3 G4 A4", hosts=3, spares=1)
async def an_evacuated_host_shows_as_drained_and_another_may_die(t):
    async with t.keeping_orders():
        await t.command("drain", 0)
        await t.site.switch_off(("host", 0))
        await asyncio.sleep(2)
        shown = (await t.must("/hosts"))["hosts"][0]
        t.demand((shown["replicas"], shown["drained"], shown["evacuated"]) == (0, 8, 8), f"the host is {shown}")
        for kind in "host_lost", "host_replaced", "replica_down":
            t.demand(not (alarms := await t.alarms(kind)), f"an evacuated host raises {alarms}")
        await t.site.switch_off(("host", 1))
        await asyncio.sleep(1)
        await demand_running(t, range(4, 8), "the loss of a second host")
        await t.command("drain", 0)
        for host in 0, 1:
            t.site.switch_on(("host", host))
        await t.command("wait", 0, 1)
        await t.command("undrain", 0)
        t.demand((shown := (await t.must("/hosts"))["hosts"][0])["replicas"] == 8, f"after the undrain the host is {shown}")
        await t.whole()


@trial("G3 A4 P11", hosts=5, spares=1, spare_after_s=3)
async def a_spare_waits_and_leaves_a_host_drained_in_place_alone(t):
    async def stands_in():
        return (await t.must("/hosts"))["hosts"][5]["standing_in_for"]

    site, host = t.site, t.draw.choice(t.site.plan["units"][0]["hosts"])
    async with t.keeping_orders():
        await t.command("drain", host, "--in-place")
        await site.switch_off(("host", host))
        t.demand(not await until(stands_in, 6), "the spare replaces a host that is drained in place")
        t.demand(not (alarms := await t.alarms("host_lost")), f"a drained host raises {alarms}")
        site.switch_on(("host", host))
        await t.whole()
        await t.command("undrain", host)
        died = now()
        await site.switch_off(("host", host))
        t.demand(await until(stands_in, 10) and now() - died > 3, f"{now() - died:.1f} s after the death, the spare stands in for {await stands_in()}")
        await t.whole()
        await t.reboot(list(site.addresses))
        await t.whole()
        await t.command("hand-back")
        await t.whole()
        await t.reboot(list(site.addresses))


@trial("P12 G3 A4", hosts=9, spares=2, zones=3, spare_after_s=2)
async def a_lost_zone_stops_no_turbine_and_raises_one_alarm(t):
    await asyncio.sleep(1)
    zone = t.draw.randrange(3)
    # The spares, hosts 9 and 10, are in zones 0 and 1. So whichever zone is lost, a spare lives.
    await t.site.switch_off(*(("host", host) for host in range(zone, 11, 3)))
    await asyncio.sleep(6)
    await demand_running(t, range(8), f"the loss of zone {zone}")
    spares = (await t.must("/hosts"))["hosts"][9:]
    t.demand(not any(spare["standing_in_for"] for spare in spares), f"the spares are {spares}")
    t.demand((kinds := [one["kind"] for one in await t.alarms()]) == ["zone_lost"], f"one lost zone raises {kinds}")


@trial("T6")
async def the_doctor_is_harmless_in_service(t):
    site = t.site
    async with t.keeping_orders():
        pids = sorted(site.children(*site.addresses))
        for machine in t.draw.choice(site.hosts), t.draw.choice(site.gateways), PLANT:
            status, text = await t.tidal("doctor", "--for", "1s", where=["--config", site.home(machine) / "array.toml"])
            t.demand(status in (0, 1), f"the doctor exits with {status}: {text}")
        t.demand(sorted(site.children(*site.addresses)) == pids, "a node restarted")
        await demand_running(t, range(4, 8), "the doctor")


@trial("G4")
async def a_drain_misses_no_cycle(t):
    """Only the units that the host leads are judged, and only if the others missed nothing: else the machine stalled."""
    is_judged, unproven = False, set(range(4))
    for host in t.draw.sample(range(4), 4) * 2:
        before = await t.missed_cycles()
        detector = StallDetector(follows_nodes=False)
        try:
            await asyncio.sleep(0.3)
            await t.command("drain", host)
            t.demand(not (shown := (await t.must("/hosts"))["hosts"][host])["leading"], f"as a drain ends the host is {shown}")
            shown = (await t.settled(0)) and (await t.must("/hosts"))["hosts"][host]
        finally:
            stalls = detector.long_stalls()
        # A drained replica leads again if both others miss their turn.
        t.demand(not shown["leading"] or stalls, f"after a drain, and with no stall, the host is {shown}")
        if not shown["leading"]:
            unproven.discard(host)
        await t.command("undrain", host)
        await t.settled(0)
        missed = {turbine for turbine, count in enumerate(await t.missed_cycles()) if count != before[turbine]}
        if missed <= {unit["turbine"] for unit in t.site.plan["units"] if unit["hosts"][0] == host}:
            is_judged = True
            t.demand(not missed, f"a drain of host {host} cost the turbines {missed} cycles")
    if not is_judged:
        raise CannotSetUp("the machine stalled during every drain")
    if unproven:
        raise CannotSetUp(f"the hosts {unproven} led again after each of their drains, but the machine stalled each time")


@trial("G13")
async def records_stay_under_their_cap_and_a_loss_is_alarmed(t):
    async def is_alarmed():
        return await t.alarms("host_records_lost")

    site, host = t.site, t.draw.choice(t.site.hosts)
    config = site.home(host) / "array.toml"
    config.write_text(config.read_text().replace("records_cap_mib = 1024", "records_cap_mib = 1"))
    for turn in range(8):
        if turn >= 3 and not list(site.home(host).glob("data/records/*.000000.rec")):
            break
        await t.reboot([host])
        for _ in range(50):
            await asyncio.sleep(0.5)
            size = sum(file.stat().st_size for file in site.home(host).glob("data/records/*"))
            t.demand(size <= 2**20, f"the records have {size} bytes")
    if list(site.home(host).glob("data/records/*.000000.rec")):
        raise CannotSetUp("the records never reached their cap")
    resource.prlimit(site.services[host].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    t.demand(await until(is_alarmed, 25, 0.5), "no alarm tells of the lost records")
    await demand_running(t, range(8), "the loss of records")
