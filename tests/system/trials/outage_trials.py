"""Stops, locks and revocations under slow disks, lost writes, wrong clocks and three gateways."""

import asyncio
import contextlib

from harness.async_site import CannotSetUp, need, now, outcome, until
from harness.launcher import PLANT
from trials.site_trials import demand_running
from trials.trial import IS_CONTROL, holders, reason, told, trial

RUN, STOP = {"turbines": [0], "run": True}, {"turbines": [0], "run": False}


@trial("P3 P8 C3 A7", controlled=True)
async def what_was_saved_outlives_a_power_cut_and_one_slow_disk(t):
    """The power is cut as the answer comes, and one machine that may hold a copy loses its disk."""
    site = t.site
    for turn in range(5):
        token, watts, text = await t.must("/tokens", {"name": f"t{turn}"}), t.watts(), f"note {turn}"
        path, body, method = [("/setpoints", {"turbines": [1], "power_limit_w": watts}, None), (f"/tokens/{token['id']}", None, "DELETE"),
                              ("/logbook", {"text": text}, None), ("/setpoints", STOP, None), ("/lock", {"turbines": [2], "reason": text}, None)][turn]
        with site.skewed("sync", t.draw.choice([0.05, 0.15]), *t.draw.sample(list(site.addresses), len(site.addresses) - t.draw.randrange(3))):
            call = await t.call(path, body, method=method)
            await site.freeze(site.children(*site.addresses))
        lost = t.draw.choice(site.gateways if turn in (1, 2) else site.hosts)
        await t.reboot(list(site.addresses), {node: {} for node in site.nodes_on(lost)})
        await t.whole()
        rows, use = [await t.row(turbine) for turbine in range(3)], await t.call("/session", token=token["token"])
        is_kept = [rows[1]["power_limit_w"] == watts, use["status"] == 401, text in str(await t.must("/logbook")), not rows[0]["run"], holders(rows[2])][turn]
        t.demand(is_kept or outcome(call) != "saved", f"it is lost, though {told(call)}")


@trial("P6", controlled=True)
async def a_site_starts_by_itself_after_a_power_cut_only_with_warning(t):
    site = t.site
    async with t.keeping_orders():
        for machines in [PLANT], list(site.addresses), list(site.addresses):
            await site.warn_plant()
            await t.reboot(machines, tears=t.draw.random() < 0.5)
            await t.whole()
            await demand_running(t, range(4, 8), "a power cut with warning")
        t.latched |= {4, 5, 6, 7}  # so that no operator restarts them
        await t.reboot(list(site.addresses))
        await t.whole()
        for turbine in range(4, 8):
            t.demand((row := await t.settled(turbine)).get("stop", {}).get("cause") == "unproven", f"after a power cut with no warning it shows {row}")
        status, text = await t.tidal("restart", "--unproven")
        await asyncio.sleep(0.6)
        await demand_running(t, range(4, 8), f"the operator's restart ({status}: {text})")


@trial("P12 P3 C8", controlled=True)
async def a_hung_disk_stops_no_turbine_and_saves_nothing(t):
    site = t.site
    for machines in t.draw.sample([[t.draw.choice(site.hosts)], site.hosts, site.gateways, [PLANT]], 4):
        t.faults.append(f"hung disks at {machines}")
        await t.set(0, run=True)
        with site.skewed("sync", 60, *machines):
            await asyncio.sleep(2.5)
            stop = await site.call(t.gateway(), "/setpoints", STOP, key=t.draw.choice([None, str(len(t.faults))]))
            t.demand(outcome(stop) == ("unknown" if machines in (site.hosts, site.gateways) else "saved"), told(stop))
            t.demand((reason(stop) == "unwitnessed") == (machines == site.gateways), told(stop))
            await asyncio.sleep(1.5)
            rows = await site.rows(t.gateway())
            t.demand(all(row["condition"] == "commanded" for row in rows) and rows[0]["run"] is False, f"after a stop, the turbines are {[row['state'] for row in rows]}")
        await t.whole()


@trial("P8 L1", gateways=3)
async def a_lock_outlives_old_disks_at_all_but_one_of_three_gateways(t):
    site = t.site
    keeper, *others = t.draw.sample(site.gateways, 3)
    await asyncio.sleep(1.2)
    old = await t.snapshot()
    if (await t.lock(0, holder="ann")).get("record", {}).get("outcome") != "saved":
        raise CannotSetUp("the lock's record is not on two disks")
    await asyncio.sleep(1)
    disks = {node: t.draw.choice([files, {}]) if node[0] != "turbine" else files for node, files in old.items() if site.machine_of(node) != keeper}
    await t.reboot(list(site.addresses), disks, stay_down=[keeper])
    for turn in range(120):
        if turn == 40 and t.draw.random() < 0.7:
            await t.reboot(t.draw.choice([site.hosts, others, [others[0], *site.hosts]]))
        if turn == 80:
            site.switch_on(keeper)
        row = await site.row(0, t.gateway())
        t.demand(row.get("state") not in ("starting", "generating"), f"under Ann's lock it shows {row}")
        t.demand(outcome(start := await site.call(t.gateway(), "/setpoints", RUN)) != "saved", told(start))
        await asyncio.sleep(0.05)
    await t.whole()
    t.demand(holders(row := await t.settled(0)) == ["ann"], f"Ann's lock is not shown in {row}")


@trial("C3", gateways=3)
async def a_revocation_on_two_of_three_gateways_outlives_one_disk(t):
    """The third was down meanwhile. It then meets only the one that lost its disk."""
    site = t.site
    absent, emptied, keeper = t.draw.sample(range(3), 3)
    session, old = await t.user("ada", "engineer"), await t.snapshot()
    await site.switch_off(("gateway", absent))
    await asyncio.sleep(1)
    await t.must("/accounts/ada", gateway=keeper, method="DELETE")
    node = "gateway", emptied
    await t.reboot(site.gateways, {node: t.draw.choice([{}, old[node]])}, stay_down=[("gateway", keeper)])
    for turn in range(60):
        if turn == 40:
            site.switch_on(("gateway", keeper))
        t.demand((use := await site.call(t.gateway(), "/session", token=session))["status"] != 200, f"after a saved removal, {told(use)}")
        await asyncio.sleep(0.1)


@trial("C3", gateways=3)
async def a_saved_revocation_holds_at_a_third_gateway_that_restarts(t):
    """No disk is touched. One of the two that saved it is down."""
    site = t.site
    absent, down, keeper = t.draw.sample(range(3), 3)
    session = await t.user("ada", "engineer")
    await site.switch_off(("gateway", absent))
    await asyncio.sleep(1)
    await t.must("/accounts/ada", gateway=down, method="DELETE")
    await t.reboot(t.draw.choice([site.gateways, [("gateway", down), ("gateway", absent)]]), stay_down=[("gateway", down)])
    for _ in range(60):
        t.demand((use := await site.call(t.draw.choice([absent, keeper]), "/session", token=session))["status"] != 200, f"after a saved removal, {told(use)}")
        await asyncio.sleep(0.05)


@trial("C3", gateways=3)
async def a_gateway_that_may_lack_a_revocation_only_stops_turbines(t):
    site = t.site
    deaf, keeper = t.draw.sample(range(3), 2)
    removed, kept = await t.user("ada", "operator"), await t.user("bob", "operator")
    with site.cut(site.link(site.gateways[deaf])):
        await asyncio.sleep(3)
        await t.must("/accounts/ada", gateway=keeper, method="DELETE")
        await asyncio.sleep(3)
        stop = await site.call(deaf, "/setpoints", STOP, token=kept)
        start = await site.call(deaf, "/setpoints", RUN, token=removed)
    t.demand(start["status"] in (401, 503), f"3 s after a saved removal, {told(start)}")
    t.demand(not (await t.settled(0))["run"], f"it runs after {told(stop)} and {told(start)}")


@trial("O2 O6", gateways=3)
async def a_key_applies_once_whichever_of_three_gateways_is_away(t):
    site = t.site
    for turn in range(4):
        first, second, third = t.draw.sample(range(3), 3)
        body, key = {"turbines": [0], "power_limit_w": t.watts()}, f"key-{turn}"
        await site.switch_off(("gateway", second))
        await asyncio.sleep(t.draw.choice([0, 1.5]))
        attempt = await t.call("/setpoints", body, first, key=key)
        await t.set(0, third, power_limit_w=(later_w := t.watts()))
        await asyncio.sleep(2.5)
        down = t.draw.choice([[first], [first, third]])
        await t.reboot(site.gateways if turn % 2 else [("gateway", n) for n in (second, *down)], stay_down=[("gateway", n) for n in down])
        await t.row(0, gateway=second)
        repeat = await t.call("/setpoints", body, second, key=key)
        site.switch_on(*(("gateway", n) for n in down))
        await t.whole()
        t.demand(outcome(attempt) != "saved" or (await t.row(0))["power_limit_w"] == later_w, f"{told(attempt)}, and applied again: {told(repeat)}")


@trial("O5", controlled=True)
async def a_step_of_the_wall_clock_lets_no_earlier_start_undo_a_stop(t):
    """The start waits in a paused gateway's socket while that machine's clock is set."""
    for step_s in t.draw.sample([-3600, -2, -0.3, -0.1, 0.1, 0.3, 2, 3600], 8):
        gateway = t.gateway()
        await t.set(0, gateway, run=True)
        with t.site.skewed("wall", 0, ("gateway", gateway)):
            async with t.paused(("gateway", gateway)):
                start = asyncio.create_task(t.site.call(gateway, "/setpoints", RUN))
                await asyncio.sleep(0.02)
                await t.set(0, 1 - gateway, run=False)
                t.site.controls[("gateway", gateway)].set("wall", step_s)
                await asyncio.sleep(0.12)
            start = await start
            t.demand(not (await t.settled(0))["run"], f"after a step of {step_s} s, {told(start)}")
        await t.whole()


@trial("P8 P6 P3", controlled=True)
async def wrong_clocks_lift_no_stop_and_no_lock(t):
    site = t.site
    async with t.keeping_orders():
        for _ in range(5):
            for name in t.draw.sample(list(site.addresses), 3):
                control, step_s = "wall", t.draw.choice([-1, 1]) * t.draw.choice([1, 3600, 86400 * 400])
                if t.draw.random() < 0.7:
                    control, step_s = "monotonic", site.controls[name].seconds["monotonic"] + t.draw.choice([0.003, 0.2, 30, 7200])
                t.faults.append(f"{control} clock of {name} to {step_s} s")
                site.controls[name].set(control, step_s)
            await asyncio.sleep(1)
            await t.shake()


@trial("L3 L1", gateways=3)
async def an_unlock_that_waits_in_a_gateway_removes_no_later_lock(t):
    for _ in range(5):
        slow, other = t.draw.sample(range(3), 2)
        body = {"turbines": [0], "holder": "ann", "reason": "divers"}
        await t.lock(0, holder="ann")
        await asyncio.sleep(0.3)
        informed = await t.with_known_stops(body, slow)
        async with t.paused(("gateway", slow)):
            unlock = asyncio.create_task(t.site.call(slow, "/unlock", informed))
            await asyncio.sleep(0.02)
            if t.draw.random() < 0.5:
                await t.must("/unlock", body, other)
            lock = await t.call("/lock", body, other)
        unlock = await unlock
        t.demand(outcome(lock) != "saved" or holders(await t.settled(0)) == ["ann"], f"{told(lock)}, and is gone, as the earlier {told(unlock)}")
        await t.whole()


@trial("E1", controlled=True)
async def a_power_cut_loses_no_energy_of_a_new_site(t):
    """It comes sooner than Linux writes a file back by itself, which takes 30 s."""
    async def read():
        return t.site.meters()

    await asyncio.sleep(20)
    shown_kwh = (await t.must("/report"))["energy_kwh"]
    await t.site.switch_off(*t.site.gateways)
    t.faults.append("the gateways lose power")
    t.site.lose_unsynced_writes([] if IS_CONTROL else t.site.gateways)
    t.site.switch_on(*t.site.gateways)
    await t.whole()
    await asyncio.sleep(6)
    true_kwh = sum((await need(read, "the meters"))[1]) / 3.6e6
    await asyncio.sleep(6)
    for gateway in (0, 1):
        kwh = (await t.must("/report", gateway=gateway))["energy_kwh"]
        t.demand(kwh >= true_kwh, f"g{gateway} gives {kwh} kWh, but 6 s earlier the meters had {true_kwh:.2f}, and before the cut it gave {shown_kwh}")


@trial("L2")
async def a_late_confirmation_undoes_no_unlock(t):
    """Engineers at both gateways take a lock again after a cold start from old disks. One's frames are lost until the holder has unlocked."""
    async def is_released():
        row = await site.row(0, near)
        if row.get("awaits_locks"):
            await site.confirm_locks(near, [row], without=[1 - near])
        return not row.get("awaits_locks") and any(lock["confirmed"] for lock in row.get("locks", []))

    site, near = t.site, t.gateway()
    await asyncio.sleep(1.2)
    old = {node: files for node, files in (await t.snapshot()).items() if node[0] != "gateway"}
    for _ in range(4):
        await t.lock(0)
        await asyncio.sleep(1)  # until both gateways have witnessed it
        with contextlib.ExitStack() as far_cut:
            with contextlib.ExitStack() as near_cut:
                with site.cut(site.link(*site.gateways)):
                    await t.reboot(list(site.addresses), old)
                    for gateway, cut in (near, near_cut), (1 - near, far_cut):
                        held = await t.row(0, lambda row: "behind" in row, "the cold start", gateway)
                        cut.enter_context(site.cut(site.udp([("gateway", gateway)], site.hosts)))
                await asyncio.sleep(t.draw.uniform(3, 4))
            late = asyncio.create_task(site.confirm_locks(1 - near, [held]))
            await need(is_released, "the confirmation")
            unlock = await t.must("/unlock", {"turbines": [0]}, near)
        await late
        await t.whole()
        t.demand(not holders(row := await t.settled(0)), f"after {unlock['results']} it shows {row}")


@trial("P3 P7")
async def one_disk_from_before_a_total_loss_undoes_no_saved_stop(t):
    """The site began again from nothing. In a power cut, one replica then comes back with a copy of its earlier disk."""
    site, node = t.site, ("turbine", 0, t.draw.randrange(3))
    await t.reboot(list(site.addresses))
    await t.whole()
    await t.set(0, power_limit_w=t.watts())
    await asyncio.sleep(1)
    old = await t.snapshot()
    await t.reboot(list(site.addresses), dict.fromkeys(old, {}))
    await t.whole()
    stop = await t.set(0, run=False)
    await asyncio.sleep(2)
    await t.reboot(list(site.addresses), {} if IS_CONTROL else {node: old[node]})
    await asyncio.sleep(3)
    row = await t.row(0, lambda row: "hold" in row or row["whole_replicas"] == 3, "the cold start")
    t.demand(not row.get("run"), f"after the stop {stop}, which two disks and the turbine still have, it shows {row}")


async def disks_from_before_a_total_loss(t):
    """Their cycles are far ahead, and name a lock that was removed and a stop that was restarted."""
    await t.reboot(list(t.site.addresses))
    await t.whole()
    await t.lock(0, holder="ann")
    await t.must("/unlock", {"turbines": [0], "holder": "ann", "reason": "done"})
    await t.set(0, run=True)
    await t.latch(3)
    await t.must("/restart", {"turbines": [3]})
    await asyncio.sleep(1.5)
    old = await t.snapshot()
    await t.reboot(list(t.site.addresses), dict.fromkeys(old, {}))
    await t.whole()
    return old


@trial("P8 P6 P3")
async def the_plants_disk_from_before_a_total_loss_lifts_no_lock_and_no_stop(t):
    old = await disks_from_before_a_total_loss(t)
    async with t.keeping_orders():
        await t.reboot(t.draw.choice([[PLANT], list(t.site.addresses)]), {PLANT: old[PLANT]})
        await asyncio.sleep(4)
        for row in await t.site.rows(0):
            if hold := row.get("hold"):
                await t.call(f"/turbines/{row['turbine']}/reform", {name: hold[name] for name in ("formation", "revision")})


@trial("P8 L1")
async def a_gateways_disk_from_before_a_total_loss_ends_no_later_lock(t):
    """The lock is then lost everywhere but in the other gateway's ledger."""
    site, gateway = t.site, ("gateway", t.gateway())
    old = await disks_from_before_a_total_loss(t)
    await asyncio.sleep(1.2)
    unlocked = {node: files for node, files in (await t.snapshot()).items() if node[0] != "gateway"}
    await t.lock(0, holder="ann")
    await t.reboot([site.machine_of(gateway)], {gateway: old[gateway]})
    await t.whole()
    await asyncio.sleep(1)
    await t.reboot(list(site.addresses), unlocked)
    await t.whole()
    t.demand(holders(row := await t.settled(0)) == ["ann"], f"Ann's lock is not shown in {row}")


@trial("P8 L1")
async def disks_from_before_a_total_loss_lift_no_lock(t):
    """Those of a replica and the plant, and perhaps of a gateway."""
    old, node = await disks_from_before_a_total_loss(t), ("turbine", 0, t.draw.randrange(3))
    await t.lock(0, holder="ann")
    await asyncio.sleep(1.5)
    disks = {one: old[one] for one in [node, PLANT, ("gateway", t.gateway())][: t.draw.choice([2, 3])]}
    await t.reboot(list(t.site.addresses), disks)
    for _ in range(80):
        row = await t.site.row(0, t.gateway())
        t.demand(row.get("state") not in ("starting", "generating"), f"under Ann's lock it shows {row}")
        await asyncio.sleep(0.05)
    for gateway in t.site.gateways:
        row = await t.site.row(0, gateway[1])
        is_unknown, last_known = row.get("locks_unknown"), [one["holder"] for one in row.get("last_known_locks", [])]
        t.demand(holders(row) == ["ann"] or is_unknown and (last_known == ["ann"] or gateway in disks), f"Ann's lock is not shown at {gateway} in {row}")


@trial("P3 P8 C3 A7 C7", controlled=True)
async def what_was_saved_outlives_torn_writes_and_lost_names(t):
    """The power is cut in a stream of changes to slow disks. Sectors that were not synced are kept or lost one by one."""
    site, saved = t.site, {"limit": [], "notes": set(), "revoked": []}

    async def set_limits():
        while True:
            saved["limit"].append(watts := t.watts())
            if outcome(await site.call(t.gateway(), "/setpoints", {"turbines": [1], "power_limit_w": watts})) == "saved":
                saved["limit"] = [watts]

    async def write_ledgers():
        while True:
            if outcome(await site.call(t.gateway(), "/logbook", {"text": (text := f"note {len(site.calls)}")})) == "saved":
                saved["notes"].add(text)
            token = (await site.call(t.gateway(), "/tokens", {"name": f"t{len(site.calls)}"}))["answer"]
            if "id" in token and outcome(await site.call(t.gateway(), f"/tokens/{token['id']}", method="DELETE")) == "saved":
                saved["revoked"].append(token["token"])

    await t.lock(0, holder="ann")
    saved["limit"] = [(await t.row(1))["power_limit_w"]]
    for _ in range(8):
        with site.skewed("sync", t.draw.choice([0.01, 0.04]), *site.addresses):
            writers = [asyncio.create_task(work()) for work in (set_limits, write_ledgers)]
            await asyncio.sleep(t.draw.uniform(0.5, 1.5))
            await site.freeze(site.children(*site.addresses))
        await asyncio.sleep(0.05)
        for writer in writers:
            writer.cancel()
        lost = t.draw.choice([None, *site.hosts, *site.gateways])
        await t.reboot(list(site.addresses), {node: {} for node in site.nodes_on(lost)}, tears=True)
        t.demand(await until(t.recover, 30), f"the site does not recover: {await site.rows(0)}")
        rows = [await t.row(0), await t.row(1)]
        t.demand(holders(rows[0]) == ["ann"] and rows[1]["power_limit_w"] in saved["limit"], f"after the limits {saved['limit']} it shows {rows}")
        for gateway in 0, 1:
            notes = {entry["text"] for entry in (await t.must("/logbook?limit=1000", gateway=gateway))["entries"]}
            t.demand(saved["notes"] <= notes, f"g{gateway} lacks {saved['notes'] - notes}")
            for token in saved["revoked"][-3:]:
                t.demand((use := await t.call("/session", gateway=gateway, token=token))["status"] == 401, told(use))
    t.demand(not (damaged := list(site.folder.glob("machines/*/data/*/*.damaged"))), f"writes that were never synced damaged {damaged}")


async def drift(t, name, rate, length_s):
    t.faults.append(f"{name} drifts by {rate}")
    machine = t.site.controls[name]
    begin, lead_s = now(), machine.seconds["monotonic"]
    while now() < begin + length_s:
        machine.set("monotonic", lead_s + rate * (now() - begin))
        await asyncio.sleep(0.001)


@trial("P6 P8 G2", controlled=True)
async def a_plant_whose_oscillator_drifts_or_goes_back_lifts_no_stop(t):
    async with t.keeping_orders():
        plant = t.site.controls[PLANT]
        for rate, step_s in zip(t.draw.sample([0.002, -0.002, 0.05, -0.05], 4), t.draw.sample([0.002, 0.013, 0.2, 1], 4)):
            await drift(t, PLANT, rate, 3)
            t.faults.append(f"and goes back by {step_s} s")
            plant.set("monotonic", plant.seconds["monotonic"] - step_s)
            await asyncio.sleep(0.5)
            t.demand(await until(t.site.is_whole, 30), f"the site does not recover: {await t.site.rows(0)}")
            await t.call("/restart", {"turbines": [4, 5, 6, 7]})
            t.demand(outcome(stop := await t.call("/setpoints", {"turbines": [1], "run": False})) == "saved", told(stop))


@trial("P4 P5 P6 P8", controlled=True)
async def a_drifting_oscillator_lifts_no_stop_and_stops_no_turbine(t):
    """One host or gateway at a time runs up to 5% fast or slow."""
    async with t.keeping_orders():
        for name in t.draw.sample([*t.site.hosts, *t.site.gateways], 5):
            await drift(t, name, t.draw.choice([-1, 1]) * t.draw.choice([0.0005, 0.002, 0.01, 0.05]), 4)
            await t.whole()
            t.demand(not (stopped := [row for row in (await t.site.rows(0))[4:] if "stop" in row]), f"it stopped {stopped}")


async def demand_order_in_trail(t, limits):
    """`limits` were saved at turbine 0 one after the other."""
    await t.whole()
    for gateway in range(len(t.site.gateways)):
        entries = (await t.must("/audit?turbine=0&action=setpoints&limit=1000", gateway=gateway))["entries"]
        listed = [entry["after"].get("power_limit_w") for entry in reversed(entries) if entry["outcome"] == "saved"]
        t.demand(listed == limits, f"{limits} were saved in that order, and g{gateway} lists {listed}")


@trial("C6", controlled=True, gateways=3)
async def the_trail_keeps_its_order_while_wall_clocks_step(t):
    limits = []
    for _ in range(12):
        machine, seconds = t.draw.choice(t.site.gateways), t.draw.choice([-3600, -5, 0, 5, 3600])
        t.faults.append(f"{machine} is {seconds} s ahead")
        t.site.controls[machine].set("wall", seconds)
        await asyncio.sleep(0.6)
        for _ in range(3):
            limits.append(t.watts())
            await t.set(0, power_limit_w=limits[-1])
            await asyncio.sleep(0.1)  # for the entry to reach the others
        if t.draw.random() < 0.3:
            await t.reboot([t.draw.choice(t.site.gateways)])
            await t.whole()
    await demand_order_in_trail(t, limits)


@trial("C6", controlled=True)
async def the_trail_keeps_its_order_when_gateways_start_with_a_clock_behind(t):
    """After a power cut their clocks are an hour behind and their disks are slow. A program repeats its order until it is saved."""
    async def is_saved():
        return outcome(await site.call(0, "/setpoints", {"turbines": [0], "power_limit_w": limits[1]})) == "saved"

    site, limits = t.site, [t.watts(), t.watts()]
    await t.set(0, 0, power_limit_w=limits[0])
    await asyncio.sleep(0.5)
    await site.switch_off(*site.gateways)
    with site.skewed("wall", 0 if IS_CONTROL else -3600, *site.gateways):
        with site.skewed("sync", 0.2, *site.gateways):
            site.switch_on(*site.gateways)
            await need(is_saved, "the second order")
        await demand_order_in_trail(t, limits)


@trial("C5", controlled=True)
async def a_stop_that_no_disk_had_an_entry_for_is_found(t):
    """Turbines 0 to 2 have their entries: a stop of one, of several, and a lock's removal."""
    async def found():
        entries = (await t.must("/audit?action=stop.found"))["entries"]
        return [entry["turbines"] for entry in entries]

    await t.must("/setpoints", {"turbines": [0, 1, 3], "run": False})
    await t.set(0, run=False)
    await t.lock(2, holder="ann")
    await t.must("/unlock", {"turbines": [2], "holder": "ann", "reason": "done"})
    await asyncio.sleep(4)
    await t.set(3, run=True)
    with t.site.skewed("sync", 30, *t.site.gateways):
        stop = await t.call("/setpoints", STOP | {"turbines": [3]})
        t.demand(reason(stop) == "unwitnessed", told(stop))
        await t.reboot(list(t.site.addresses))
    await t.whole()
    await until(found, 15)
    await asyncio.sleep(5)  # until the other gateway has looked too
    t.demand(await found() == [[3]], f"the trail has found the stops of {await found()}")
