"""Set histories in which old copies of the disks, the *wrong* ones, are put in. Gateways are away,
lose their own disks or have slow clocks meanwhile, and often the *right* disks come back later."""

import asyncio
import contextlib
import shutil
import signal
import subprocess
from collections.abc import Awaitable, Callable, Iterator, Sequence
from pathlib import Path

from harness.async_site import outcome, until
from harness.launcher import PLANT, ROOT, all_pids, send_signal

from trials.hold_trials import WITNESS_LAG_S, copy_with_a_proof
from trials.trial import Trial, told, trial

G0, G1 = ("gateway", 0), ("gateway", 1)
KEYS = """state run law locks stop power_limit_w power_w revision awaits_locks objecting_gateways
    awaits_gateways behind whole_replicas hold earlier_cause""".split()


def brief(row: dict) -> dict:
    return {key: row[key] for key in KEYS if key in row}


async def restart_on(t: Trial, disks: dict, gateway: int = 0, waits: bool = True) -> None:
    """Restarts the hosts and the plant on these disks. The gateways keep theirs."""
    if PLANT in t.site.services:
        await t.site.shut_down(PLANT)
    await t.site.switch_off(*t.site.hosts)
    await asyncio.sleep(0.5)
    t.site.write_disks({node: files for node, files in disks.items() if node[0] != "gateway"})
    t.site.switch_on(*t.site.hosts, PLANT)
    if waits:
        await t.row(
            0,
            lambda row: row["whole_replicas"] == 3 and ("mode" in row or "stop" in row),
            "a cold start",
            gateway,
        )
        await asyncio.sleep(WITNESS_LAG_S)


async def confirm(
    t: Trial, gateway: int, without: Sequence[int] = (), turbines: range = range(4)
) -> None:
    rows = [
        row
        for row in await t.site.rows(gateway)
        if row.get("awaits_locks") and row["turbine"] in turbines
    ]
    if rows:
        print("confirm at", gateway, (await t.site.confirm_locks(gateway, rows, without))["answer"])
    await asyncio.sleep(WITNESS_LAG_S)


async def two_copies(t: Trial, between: Callable[[], Awaitable] | None = None) -> tuple[dict, dict]:
    """The wrong disks and the right ones. By default a lower limit is all that lies between."""
    wrong = await copy_with_a_proof(t)
    await restart_on(t, wrong)
    await (between() if between else t.set(0, power_limit_w=400_000))
    return wrong, await copy_with_a_proof(t)


async def parameter(t: Trial) -> int | None:
    tunings = (await t.must("/parameters", gateway=0))["turbines"]
    return tunings[0].get("parameters", {}).get("cut_out_mm_s")


def tune(t: Trial, value: int, gateway: int | None = None) -> Awaitable:
    return t.must("/parameters", {"turbines": [0], "parameters": {"cut_out_mm_s": value}}, gateway)


@trial("P8 P16", hosts=3, spares=2, spare_after_s=1)
async def former_hosts_that_were_only_cut_off_lift_no_lock(t: Trial) -> None:
    site = t.site
    spares = [("host", 3), ("host", 4)]
    with contextlib.ExitStack() as cuts:
        for host in site.hosts[:2]:
            others = [one for one in site.addresses if one != host]
            cuts.enter_context(site.cut(site.udp([host], others), site.udp(others, [host])))
            await asyncio.sleep(2)
            await t.row(0, lambda row: row["whole_replicas"] == 3, "a spare")
            await asyncio.sleep(2)
        await t.lock(0, holder="ann")
        await t.set(1, run=False)
        await t.set(2, power_limit_w=123_000)
        await asyncio.sleep(1.5)
        await site.switch_off(site.hosts[2], *spares, PLANT)
        site.write_disks({PLANT: {}})
        await site.switch_off(G0)
        site.switch_on(G0)
    site.switch_on(PLANT)
    for _ in range(4):
        await asyncio.sleep(2)
        for gateway in 0, 1:
            print(gateway, [brief(row) for row in (await site.rows(gateway))[:3]])
    rows = await site.rows(0)
    t.demand(
        all(row["state"] not in ("starting", "generating") for row in rows[:2]),
        f"{[brief(r) for r in rows[:3]]}",
    )


@trial("P8 P16", controlled=True)
async def a_lock_on_the_wrong_disks_outlives_a_clock_that_is_behind(t: Trial) -> None:
    wrong, right = await two_copies(t)
    with t.site.skewed("wall", -3600, G0):
        await restart_on(t, wrong)
        await t.row(0, lambda row: "behind" in row, "an objection")
        print(await t.must("/lock", {"turbines": [0], "reason": "divers", "holder": "ann"}, 0))
        await asyncio.sleep(WITNESS_LAG_S)
        await restart_on(t, right)
        row = await t.settled(0)
    t.demand("behind" in row, f"its lock is lost: {brief(row)}")


@trial("P16")
async def a_law_that_waits_for_a_start_on_the_wrong_disks_is_not_lost(t: Trial) -> None:
    wrong, right = await two_copies(t)
    await restart_on(t, wrong, waits=False)
    call = await t.call("/laws/switch", {"turbines": [0], "law": "storm_control"})
    await asyncio.sleep(1.5)
    print(told(call), brief(await t.row(0)))
    await restart_on(t, right)
    row = await t.settled(0)
    t.demand(call["status"] != 200 or "behind" in row, f"{told(call)}, but it shows {brief(row)}")


@trial("P17")
async def a_confirmation_brings_no_older_parameter_to_the_right_disks(t: Trial) -> None:
    async def between() -> None:
        await t.site.switch_off(G0)
        await tune(t, 2500, gateway=1)

    await tune(t, 2900)
    wrong, right = await two_copies(t, between)
    await t.site.switch_off(*t.site.hosts)
    t.site.switch_on(G0)
    await restart_on(t, wrong)
    await asyncio.sleep(1)
    await t.set(0, power_limit_w=300_000)
    await asyncio.sleep(WITNESS_LAG_S)
    print("wrong", brief(await t.row(0, gateway=0)), await parameter(t))
    await restart_on(t, right)
    print("right", brief(await t.row(0, gateway=0)), await parameter(t))
    await confirm(t, 0)
    print("after g0", brief(await t.row(0, gateway=1)), await parameter(t))
    await confirm(t, 1)
    row, value = await t.settled(0), await parameter(t)
    t.demand(
        value == 2500 or not row["run"], f"2500 was saved last, but it has {value}: {brief(row)}"
    )


@trial("P17")
async def a_confirmation_undoes_no_later_switch_of_law(t: Trial) -> None:
    async def switch(law: str, gateway: int) -> None:
        call = await t.call("/laws/switch", {"turbines": [0], "law": law}, gateway)
        print(told(call))

    wrong = await copy_with_a_proof(t)
    await restart_on(t, wrong)
    await t.site.switch_off(G0)
    await asyncio.sleep(25)
    await switch("storm_control", 1)
    await asyncio.sleep(WITNESS_LAG_S)
    await t.site.switch_off()
    t.site.write_disks({G0: wrong[G0]})
    t.site.switch_on(G0)
    await restart_on(t, wrong)
    print(await t.tidal("account", "trust"))
    await confirm(t, 0, [1])
    await switch("storm_control", 0)
    await switch("pitch_and_brake", 0)
    await asyncio.sleep(WITNESS_LAG_S)
    t.site.switch_on(G1)
    await t.row(0, lambda row: "behind" in row and row.get("awaits_locks"), "an objection", 1)
    await asyncio.sleep(1.5)
    await confirm(t, 1)
    row = await t.settled(0)
    t.demand(
        row["law"] == "pitch_and_brake" or not row["run"],
        f"the last switch was to pitch_and_brake: {brief(row)}",
    )


@trial("P17")
async def a_repeated_confirmation_leaves_out_no_gateway_that_has_objected(t: Trial) -> None:
    async def between() -> None:
        await t.site.switch_off(G0)
        await t.must("/lock", {"turbines": [0], "reason": "divers", "holder": "ann"}, 1)

    wrong, _ = await two_copies(t, between)
    await t.site.switch_off(*t.site.hosts)
    t.site.switch_on(G0)
    await restart_on(t, wrong)
    await t.row(0, lambda row: 1 in row.get("objecting_gateways", []), "an objection", 0)
    await asyncio.sleep(1.5)
    await t.site.switch_off(G1)
    await asyncio.sleep(3)
    for _ in range(2):
        print(brief(await t.row(0, gateway=0)))
        print(await t.tidal("confirm-locks", "--turbine", 0, "--reason", "permits checked"))
    await asyncio.sleep(1)
    row = await t.row(0, gateway=0)
    t.demand(row.get("awaits_locks"), f"nobody named gateway 1, which has the lock: {brief(row)}")


@trial("P6 P17")
async def a_confirmed_lost_latch_is_not_restarted_as_unproven(t: Trial) -> None:
    t.latched.add(0)
    await asyncio.sleep(1.5)
    old = await t.snapshot()
    await t.set(0, power_limit_w=400_000)
    await t.latch(0)
    await asyncio.sleep(WITNESS_LAG_S)
    await t.reboot(
        list(t.site.addresses), {node: files for node, files in old.items() if node != G1}
    )
    print(brief(await t.row(0, lambda row: "behind" in row and "stop" in row, "an objection", 1)))
    await asyncio.sleep(2)
    await confirm(t, 1)
    print(await t.tidal("restart", "--unproven"))
    await asyncio.sleep(1)
    row = await t.row(0)
    t.demand("stop" in row or not row["run"], f"gateway 1 saw its latch: {brief(row)}")


@trial("P8 P16")
async def a_gateway_that_loses_its_disk_withdraws_no_objection(t: Trial) -> None:
    wrong = await copy_with_a_proof(t)
    await t.site.switch_off(G0)
    t.site.switch_on(PLANT)
    await asyncio.sleep(3)
    await t.must("/lock", {"turbines": [0], "reason": "divers", "holder": "ann"}, 1)
    await t.site.shut_down(PLANT)
    await t.site.switch_off(*t.site.hosts)
    t.site.switch_on(G0)
    await restart_on(t, wrong)
    print(
        brief(await t.row(0, lambda row: 1 in row.get("objecting_gateways", []), "an objection", 0))
    )
    await asyncio.sleep(1.5)
    await t.site.switch_off(G1)
    files = t.site.read_disk(G1)
    t.site.write_disks({G1: files | {"witness": t.draw.randbytes(len(files["witness"]))}})
    t.site.switch_on(G1)
    await asyncio.sleep(4)
    row = await t.row(0, gateway=0)
    t.demand(
        row.get("awaits_locks"), f"nobody confirmed: {brief(row)}; log {t.site.log(G1)[-300:]}"
    )


@trial("P8 P16", controlled=True)
async def a_lock_at_a_gateway_that_missed_orders_outlives_its_slow_clock(t: Trial) -> None:
    wrong, right = await two_copies(t)
    await t.site.switch_off()
    t.site.write_disks({G0: wrong[G0]})
    with t.site.skewed("wall", -3600, G0):
        t.site.switch_on(G0)
        await restart_on(t, wrong)
        await t.must("/lock", {"turbines": [0], "reason": "divers", "holder": "ann"}, 0)
        await asyncio.sleep(WITNESS_LAG_S)
        await restart_on(t, right)
        t.site.switch_on(G1)
        await asyncio.sleep(3)
        row = await t.row(0, gateway=0)
    t.demand("behind" in row, f"its lock is lost: {brief(row)}")


@trial("P6 P17", horizon=3)
async def a_lost_latch_comes_back_whatever_fails_during_the_confirmation(t: Trial) -> None:
    site = t.site
    for round_ in range(7):
        t.latched.add(0)
        wrong = await copy_with_a_proof(t)
        await restart_on(t, wrong)
        if is_off := t.draw.random() < 0.5:
            await t.set(0, run=False)
        await t.latch(0)
        await asyncio.sleep(WITNESS_LAG_S)
        await restart_on(t, wrong)
        task = asyncio.create_task(confirm(t, t.gateway(), turbines=range(8)))
        await asyncio.sleep(t.draw.uniform(0, 0.15))
        how = ["none", "hosts", "plant", "plant again", "gateways", "two", "all again"][round_]
        if how == "hosts":
            await t.reboot(site.hosts)
        elif how == "gateways":
            await t.reboot(site.gateways)
        elif how == "two":
            async with t.paused(("turbine", 0, 0), ("turbine", 0, 1)):
                await asyncio.sleep(0.15)
        elif how.startswith("plant"):
            await site.shut_down(PLANT)
            site.write_disks({PLANT: wrong[PLANT]} if "again" in how else {})
            site.switch_on(PLANT)
        elif how == "all again":
            await restart_on(t, wrong)
        await task
        await asyncio.sleep(3)
        for gateway in 0, 1:
            await confirm(t, gateway, turbines=range(8))
        await t.set(0, run=True)
        row = await t.settled(0)
        t.demand("stop" in row, f"after {how}, off={is_off}, its latch is lost: {brief(row)}")
        for gateway in 0, 1:
            call = await site.call(gateway, "/restart", {"turbines": [0], "cause": "unproven"})
            t.demand(outcome(call) != "saved", f"after {how}: {told(call)}")
        await t.must("/restart", {"turbines": [0]})
        await t.row(0, lambda row: "stop" not in row, "the restart")
        await asyncio.sleep(WITNESS_LAG_S)


@trial("P16")
async def right_disks_need_nobody(t: Trial) -> None:
    """Power cuts in quick succession, with orders in the holds, and any disks at the gateways."""
    site, copies = t.site, []
    for _ in range(14):
        copies.append(await site.copy_disks(*site.gateways))
        away = t.draw.choice(site.gateways)
        await site.switch_off(away)
        for _ in range(t.draw.randint(1, 2)):
            await restart_on(t, {}, 1 - away[1])
            for turbine in range(4):
                path, body = t.draw.choice(
                    [
                        ("/setpoints", {"run": t.draw.random() < 0.6}),
                        ("/setpoints", {"power_limit_w": t.watts()}),
                        (
                            "/parameters",
                            {"parameters": {"cut_out_mm_s": t.draw.randrange(2700, 3000)}},
                        ),
                        (
                            "/laws/switch",
                            {"law": t.draw.choice(["storm_control", "pitch_and_brake"])},
                        ),
                        ("/restart", {}),
                    ]
                )
                call = await site.call(1 - away[1], path, body | {"turbines": [turbine]})
                t.demand(path != "/laws/switch" or call["status"] == 200, told(call))
        if t.draw.random() < 0.4:
            site.write_disks({away: t.draw.choice(copies)[away]})
        site.switch_on(away)
        is_whole = await until(site.is_whole, 20)
        t.demand(is_whole, f"it needs a person: {list(map(brief, await site.rows(away[1])))}")
        await t.set(t.draw.randrange(4), run=True, power_limit_w=500_000)


@trial("P8 P16")
async def an_objection_outlives_a_second_cold_start(t: Trial) -> None:
    async def between() -> None:
        await t.site.switch_off(G0)
        await t.must("/lock", {"turbines": [0], "reason": "divers", "holder": "ann"}, 1)

    wrong, _ = await two_copies(t, between)
    await t.site.switch_off(*t.site.hosts)
    t.site.switch_on(G0)
    await restart_on(t, wrong)
    await t.row(0, lambda row: 1 in row.get("objecting_gateways", []), "an objection", 0)
    await t.site.switch_off(G1)
    await restart_on(t, {})
    await asyncio.sleep(2)
    print(
        brief(await t.row(0, gateway=0)),
        await t.tidal("confirm-locks", "--turbine", 0, "--reason", "permits checked"),
    )
    await asyncio.sleep(1)
    row = await t.row(0, gateway=0)
    t.demand(row.get("awaits_locks"), f"nobody named gateway 1, which has the lock: {brief(row)}")


@trial("P17")
async def two_starts_on_the_wrong_disks_bring_no_older_parameter(t: Trial) -> None:
    await tune(t, 2900)
    wrong = await copy_with_a_proof(t)
    await t.site.switch_off(G0)
    t.site.switch_on(PLANT)
    await asyncio.sleep(3)
    await tune(t, 2500, gateway=1)
    right = await copy_with_a_proof(t)
    await t.site.switch_off(*t.site.hosts)
    t.site.switch_on(G0)
    await restart_on(t, wrong)
    await asyncio.sleep(1)
    await t.must("/parameters", {"turbines": [0], "parameters": {"proportional_gain": 170}})
    await asyncio.sleep(WITNESS_LAG_S)
    await restart_on(t, {})
    await restart_on(t, right)
    print("right", brief(await t.row(0, gateway=0)), await parameter(t))
    await confirm(t, 0)
    print("after g0", brief(await t.row(0, gateway=1)), await parameter(t))
    await confirm(t, 1)
    row, value = await t.settled(0), await parameter(t)
    t.demand(
        value == 2500 or not row["run"], f"2500 was saved last, but it has {value}: {brief(row)}"
    )


@trial("P16")
async def a_look_at_the_wrong_disks_undoes_no_unlock(t: Trial) -> None:
    async def between() -> None:
        await t.must("/unlock", {"turbines": [0], "holder": "ann", "reason": "done"})
        await t.set(0, run=True, power_limit_w=450_000)

    await t.lock(0, holder="ann")
    await t.set(0, power_limit_w=100_000)
    wrong, right = await two_copies(t, between)
    await restart_on(t, wrong)
    await restart_on(t, right)
    t.demand(not (row := await t.settled(0)).get("awaits_locks"), f"{brief(row)}")


@trial("P16")
async def a_stop_outlives_a_power_cut_at_once_and_old_disks(t: Trial) -> None:
    for how in "orderly", "lock", "cut", "cut", "cut":
        wrong = await copy_with_a_proof(t)
        await restart_on(t, wrong)
        old = await t.snapshot()
        await (t.lock(1) if how == "lock" else t.set(0, run=False))
        if how == "orderly":
            await asyncio.to_thread(t.site.terminate, G0, G1)
        await t.reboot(
            list(t.site.addresses),
            {node: files for node, files in old.items() if node[0] != "gateway"},
        )
        await t.whole()
        row = await t.settled(1 if how == "lock" else 0)
        t.demand(not row["run"], f"{how}: {brief(row)}")
        await t.set(0, run=True)


@trial("P17")
async def wrong_disks_that_one_gateway_missed_bring_no_older_parameter(t: Trial) -> None:
    await tune(t, 2900)
    wrong = await copy_with_a_proof(t)
    t.site.switch_on(PLANT)
    await asyncio.sleep(3)
    await tune(t, 2500, gateway=1)
    right = await copy_with_a_proof(t)
    await t.site.switch_off()
    t.site.write_disks({G0: wrong[G0]})
    t.site.switch_on(G0)
    await restart_on(t, wrong)
    await t.must("/parameters", {"turbines": [0], "parameters": {"proportional_gain": 170}}, 0)
    await restart_on(t, {})
    await t.site.shut_down(PLANT)
    await t.site.switch_off(*t.site.hosts)
    t.site.switch_on(G1)
    await restart_on(t, right)
    await asyncio.sleep(1.5)
    await confirm(t, 0)
    await confirm(t, 1)
    row, value = await t.settled(0), await parameter(t)
    t.demand(
        value == 2500 or not row["run"], f"2500 was saved last, but it has {value}: {brief(row)}"
    )


@trial("P17")
async def two_confirmations_bring_no_older_parameter(t: Trial) -> None:
    wrong, _ = await two_copies(t)
    await restart_on(t, wrong)
    await tune(t, 2900, gateway=1)
    await t.site.switch_off(G1)
    await tune(t, 2500, gateway=0)
    await restart_on(t, wrong)
    t.site.switch_on(G1)
    await asyncio.sleep(2)
    await confirm(t, 0)
    await confirm(t, 1)
    row, value = await t.settled(0), await parameter(t)
    t.demand(
        value == 2500 or not row["run"], f"2500 was saved last, but it has {value}: {brief(row)}"
    )


@trial("P10 D5", horizon=3)
async def deputies_under_a_library_give_the_pairs_commands(t: Trial) -> None:
    site, example = t.site, ROOT / "examples/discon"
    library = site.folder / "mine.so"
    words = ["cc", "-O2", "-shared", "-fPIC", example / "controller.c", "-lm", "-o", library]
    await asyncio.to_thread(subprocess.run, words, check=True)
    settings = example / "settings.txt"
    site.run_tidal("law", "install", "mine", library, "--input", settings, "--dir", site.site)
    for machine in site.addresses:
        shutil.copytree(site.site / "laws", site.home(machine) / "laws", dirs_exist_ok=True)
    wrong = await copy_with_a_proof(t)
    await restart_on(t, wrong)
    print(await t.command("law", "rollout", "mine", "--turbine", "0-5", "--untested"))
    await t.row(2, lambda row: row["state"] == "generating", "power")

    def law_hosts() -> Iterator[int]:
        for pid in all_pids():  # of this trial's own namespace
            with contextlib.suppress(OSError):
                if Path(f"/proc/{pid}/exe").resolve().name == "tidal-law-host":
                    yield pid

    async with t.keeping_orders():
        for _ in range(40):
            how = t.draw.choice(["two", "two", "two", "law", "host"])
            if how == "two":
                async with t.paused(*site.nodes_on(*t.draw.sample(site.hosts, 2))):
                    await asyncio.sleep(0.015)
                await asyncio.sleep(0.3)
            elif how == "law":
                send_signal([t.draw.choice(list(law_hosts()))], signal.SIGKILL)
                await t.whole()
            else:
                host = t.draw.choice(site.hosts)
                await t.reboot([host], {node: {} for node in site.nodes_on(host)})
                await t.whole()
            t.faults.clear()
            rows = await site.rows(0)
            t.demand(not any("law_fault" in row for row in rows), f"{how}: {rows}")
    print(
        [(r["state"], r.get("law"), r.get("deputy_commands"), r.get("missed_cycles")) for r in rows]
    )
    await restart_on(t, wrong)
    await confirm(t, 0, turbines=range(8))
    await confirm(t, 1, turbines=range(8))
    await asyncio.sleep(1)
    rows = await site.rows(0)
    print([(r["state"], r["run"], r.get("law")) for r in rows])
    t.demand(
        all(r["law"] == "mine" or not r["run"] for r in rows[:6]) and "stop" in rows[3],
        "a library or a latch is lost",
    )
