"""A command exits with 0 only if it has reached its end state, and then it does."""

import asyncio
import contextlib
import json
import shutil
import subprocess
import time

from harness.async_site import need, until
from harness.launcher import ROOT, paused
from trials.trial import TIDAL, trial


async def repeat_until_done(t, *words):
    """The manual says to repeat a command that has failed. Returns what it last printed."""
    said = []

    async def is_done():
        status, text = await t.tidal(*words)
        said.append(text)
        return status == 0

    t.demand(await until(is_done, 60), f"`tidal {words[0]}` keeps failing: {said[-1:]}")
    return said[-1]


async def run_a_library(t):
    """On turbine 0."""
    site = t.site
    library = TIDAL.with_name("libexample-discon.so")
    settings = ROOT / "examples/discon/settings.txt"
    await t.command("law", "install", "mine", library, "--input", settings)
    for machine in site.addresses:
        shutil.copytree(site.site / "laws", site.home(machine) / "laws", dirs_exist_ok=True)
    await repeat_until_done(t, "law", "rollout", "mine", "--turbine", 0, "--untested")


@contextlib.asynccontextmanager
async def restore_paused_at_its_lock(t, file):
    """The lock is its first order. A relay passes that on, and keeps the answer until the end."""
    has_locked, may_go_on = asyncio.Event(), asyncio.Event()

    async def relay(reader, writer):
        address = t.site.addresses["gateway", 0]
        back, on = await asyncio.open_connection(address, 8080)
        is_lock = False

        async def answer():
            while data := await back.read(65536):
                if is_lock:
                    has_locked.set()
                    await may_go_on.wait()
                writer.write(data)

        with contextlib.closing(writer), contextlib.closing(on), contextlib.suppress(OSError):
            answering = asyncio.create_task(answer())
            while data := await reader.read(65536):
                is_lock = data.startswith(b"POST /api/v1/lock")
                on.write(data.replace(own.encode(), f"{address}:8080".encode()))
        answering.cancel()

    with contextlib.closing(await asyncio.start_server(relay, "127.0.0.1", 0)) as server:
        own = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        access = "--gateway", f"http://{own}", "--token-file", t.site.site / "gateway.token"
        words = TIDAL, "restore", file, "--setpoints", *access
        quietly = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        restore = await asyncio.create_subprocess_exec(*words, **quietly)
        await has_locked.wait()
        with paused([restore.pid]):
            yield restore
        may_go_on.set()
        await restore.wait()


async def lose_every_disk(t):
    await t.site.switch_off()
    for machine in t.site.addresses:
        shutil.rmtree(t.site.home(machine) / "data")
    t.site.switch_on()
    await t.whole()


@trial("G8 G9")
async def a_backup_and_a_restore_own_up_to_what_an_absent_gateway_prevents(t):
    site, file = t.site, t.site.folder / "backup"
    await t.set(1, power_limit_w=100_000)
    await repeat_until_done(t, "backup", file)
    await t.set(1, power_limit_w=500_000, speed_limit_urad_s=1_000_000)
    others = [machine for machine in site.addresses if machine != site.gateways[0]]
    await t.reboot(others, stay_down=[site.gateways[1]])
    await t.row(1, lambda row: row.get("awaits_locks") and row["whole_replicas"] == 3, "a hold", 0)

    status, text = await t.tidal("backup", site.folder / "monday")
    names = [each.name for each in site.folder.glob("monday*")]
    t.demand(status == 1 and names == ["monday.partial"], f"it wrote {names}: {text}")

    async def has_lower_limit():
        status, text = await t.tidal("restore", file, "--setpoints")
        t.demand(status == 1, f"with a speed limit refused, it exits with {status}: {text}")
        return (await site.row(1, 0)).get("power_limit_w") == 100_000

    t.demand(await until(has_lower_limit, 60), "the held turbine never gets the lower limit")
    status, text = await t.tidal("restore", file, "--ledgers")
    t.demand(status == 1 and "keep the backup" in text, f"with one copy, {status}: {text}")

    site.switch_on(site.gateways[1])
    await t.whole()
    await repeat_until_done(t, "restore", file, "--setpoints", "--ledgers")
    await t.row(1, lambda row: row.get("speed_limit_urad_s", 0) > 1_000_000, "the speed limit")


@trial("G9")
async def a_restore_does_not_take_an_older_backups_export_limit_for_a_later_one(t):
    site = t.site
    for name, limit_w in ("older", 3_000_000), ("newer", 900_000):
        await t.must("/export-limit", {"limit_w": limit_w})
        await repeat_until_done(t, "backup", site.folder / name)
        await t.reboot(list(site.addresses), {node: {} for node in site.nodes_on(*site.addresses)})
        await t.whole()
    await repeat_until_done(t, "restore", site.folder / "older", "--ledgers")
    status, text = await t.tidal("restore", site.folder / "newer", "--ledgers")
    t.demand(status == 1 and "is not the backup's" in text, f"it exits with {status}: {text}")


@trial("G4 G5")
async def a_growth_waits_for_an_undrain_but_not_for_a_restart(t):
    async with t.hook(t.site.redeploy) as reload:
        grow = "grow", "--turbines", 10, "--reload", reload
        await repeat_until_done(t, "drain", 0)
        status, text = await t.tidal(*grow)
        t.demand(status == 1 and "host 0 is drained" in text, f"it exits with {status}: {text}")
        await repeat_until_done(t, "undrain", 0)
        await repeat_until_done(t, *grow)
        t.site.read_plan()
        t.site.turbines = 10
        await t.latch(9)
        text = await repeat_until_done(t, *grow)
        t.demand("restart --turbine 9" in text, f"it names no remedy: {text}")


@trial("G8")
async def a_backup_has_what_either_of_two_parted_gateways_has_saved(t):
    site, file = t.site, t.site.folder / "backup"

    async def are_apart():
        return not (await site.get(0, "/gateways"))["gateways"][1]["in_touch"]

    with site.cut(site.link(*site.gateways)):
        await need(are_apart, "the gateways to part")
        await t.must("/lock", {"turbines": [1], "reason": "divers", "holder": "joe"}, 1)
        await repeat_until_done(t, "backup", file)
        values, entries = file.read_text().split("\n", 1)
        t.demand(json.loads(values)["locks"][0]["holder"] == "joe", f"it has {values}")
        t.demand("divers" in entries, "the backup lacks the lock's entries")
        await site.switch_off(site.gateways[1])
        status, text = await t.tidal("backup", file)
        t.demand(status == 1 and ".partial" in text, f"it exits with {status}: {text}")


@trial("G8 G9")
async def a_restore_gives_an_account_that_was_made_again_its_tokens(t):
    file = t.site.folder / "backup"
    session = await t.user("ada", "engineer")
    token = (await t.must("/tokens", {"name": "scada", "role": "engineer"}, token=session))["token"]
    await t.must("/accounts/ada", {"role": "operator"}, method="PATCH")
    await repeat_until_done(t, "backup", file)
    await lose_every_disk(t)
    await t.user("ada", "engineer")
    for gateway in 0, 1:
        await repeat_until_done(t, "restore", file, "--ledgers")
        call = await t.call("/session", gateway=gateway, token=token)
        t.demand(call["answer"].get("role") == "operator", f"the token gets {call['answer']}")


@trial("A9 E4 G8")
async def a_backup_brings_back_energy_and_the_webhooks_secret_without_showing_it(t):
    file, secret = t.site.folder / "backup", "a secret of the pager's"

    async def energy_kwh(gateway=0):
        """Of this year and the last, whenever the trial runs."""
        years = time.gmtime().tm_year - 1, time.gmtime().tm_year
        reports = [await t.must(f"/report?year={year}", gateway=gateway) for year in years]
        return sum(report["energy_kwh"] or 0 for report in reports)

    async def made_since_kwh():
        """At the most, since the farm has been running at its rating."""
        return (await t.must("/export-limit"))["rated_w"] * (time.monotonic() - read_at) / 3.6e6

    async def has_made_some():
        return await energy_kwh() > 1

    await t.must("/webhook", {"url": "http://127.0.0.1:9/", "secret": secret})
    await need(has_made_some, "some energy")
    least = await energy_kwh()
    await repeat_until_done(t, "backup", file)
    read_at, most = time.monotonic(), await energy_kwh()
    t.demand(secret not in file.read_text(), "the backup shows the webhook's secret")
    await lose_every_disk(t)
    for gateway in 0, 1:
        await repeat_until_done(t, "restore", file, "--ledgers")
        found = await energy_kwh(gateway)
        t.demand(found >= least, f"of {least} kWh it has {found}")
        t.demand(found < most + await made_since_kwh(), f"of {most} kWh it has made {found}")
    t.demand((await t.must("/webhook")).get("signed"), "the webhook is not signed")


@trial("D8")
async def no_library_counts_as_unused_while_a_turbine_is_held(t):
    site = t.site
    (folder := site.site / "laws/mine").mkdir(parents=True)
    (folder / "manifest").write_text("any")
    await t.reboot([*site.hosts, site.gateways[1]], stay_down=[site.gateways[1]])
    for turbine in range(8):
        await t.row(turbine, lambda row: "awaits_locks" in row, "a hold", 0)
    for flags in [], ["--check"]:
        status, text = await t.tidal("law", "remove", "mine", *flags)
        t.demand(status == 1 and folder.exists(), f"it exits with {status}: {text}")
    site.switch_on(site.gateways[1])
    for flags in ["--check"], []:
        await repeat_until_done(t, "law", "remove", "mine", *flags)


@trial("G9")
async def a_restore_that_cannot_switch_the_law_runs_no_turbine_on_reset_parameters(t):
    site, file = t.site, t.site.folder / "backup"
    await run_a_library(t)
    await repeat_until_done(t, "backup", file)
    await repeat_until_done(t, "law", "rollout", "pitch_and_brake", "--turbine", 0, "--untested")
    await t.must("/parameters", {"turbines": [0], "parameters": {"cut_out_mm_s": 2000}})
    await site.switch_off(("host", site.hosts_of(0)[2]))
    status, text = await t.tidal("restore", file, "--setpoints")
    t.demand(status == 1 and not (await t.settled(0))["run"], f"it may run, after {status}: {text}")
    site.switch_on(("host", site.hosts_of(0)[2]))
    await repeat_until_done(t, "restore", file, "--setpoints")
    t.demand((await t.settled(0))["run"], "the repeat has not started it")


@trial("G9")
async def a_restore_undoes_no_order_that_is_given_while_it_runs(t):
    site, file = t.site, t.site.folder / "backup"
    await t.lock(3, holder="ann")
    await repeat_until_done(t, "backup", file)
    await t.must("/unlock", {"turbines": [3], "holder": "ann", "reason": "done"})
    await t.set(1, power_limit_w=200_000)
    await repeat_until_done(t, "law", "rollout", "storm_control", "--turbine", 0, "--untested")
    await site.switch_off(("host", site.hosts_of(0)[2]))  # so the switch back holds the restore up
    words = site.command("restore", file, "--setpoints")
    with subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as restore:
        await t.row(3, lambda row: "locks" in row, "the restore's first order")
        with paused([restore.pid]):
            await t.set(1, run=False)
            await t.set(2, power_limit_w=50_000)
        await asyncio.to_thread(restore.wait)
    rows = [await t.settled(1), await t.row(2)]
    t.demand(not rows[0]["run"] and rows[1]["power_limit_w"] == 50_000, f"it has left {rows}")
    t.demand(rows[0]["power_limit_w"] > 200_000, "the stopped turbine lacks the backup's limit")


@trial("G9")
async def a_restore_undoes_no_law_or_parameter_that_is_set_while_it_runs(t):
    file = t.site.folder / "backup"

    async def tune(turbine, ramp):
        values = {"power_ramp_kw_s": ramp}
        await t.must("/parameters", {"turbines": [turbine], "parameters": values})

    async def switch(law):
        await repeat_until_done(t, "law", "rollout", law, "--turbine", 0, "--untested")

    await t.lock(3, holder="ann")
    await repeat_until_done(t, "backup", file)
    await t.must("/unlock", {"turbines": [3], "holder": "ann", "reason": "done"})
    await switch("storm_control")
    await tune(1, 90)
    await tune(2, 90)
    async with restore_paused_at_its_lock(t, file) as restore:
        await switch("pitch_and_brake")
        await switch("storm_control")
        await tune(1, 70)
    status = restore.returncode
    await asyncio.sleep(0.6)
    rows = (await t.must("/parameters"))["turbines"]
    ramps = [row["parameters"]["power_ramp_kw_s"] for row in rows[1:3]]
    t.demand(rows[0]["law"] == "storm_control" and ramps[0] == 70, f"it has left {rows[:3]}")
    t.demand(status == 1 and ramps[1] != 90, f"it exits with {status}, and has left {rows[:3]}")


@trial("G9")
async def a_restore_undoes_no_law_beside_a_turbine_that_was_never_heard(t):
    file = t.site.folder / "backup"

    async def switch(law):
        await repeat_until_done(t, "law", "rollout", law, "--turbine", 1, "--untested")

    await t.lock(3, holder="ann")
    await repeat_until_done(t, "backup", file)
    await t.must("/unlock", {"turbines": [3], "holder": "ann", "reason": "done"})
    await switch("storm_control")
    async with t.paused(*(("turbine", 0, seat) for seat in range(3))):
        await t.reboot(t.site.gateways)
        await t.row(1, gateway=0)
        async with restore_paused_at_its_lock(t, file):
            await switch("pitch_and_brake")
            await switch("storm_control")
        await asyncio.sleep(0.6)
        law = (await t.must("/parameters"))["turbines"][1]["law"]
    t.demand(law == "storm_control", f"it has left {law}")


@trial("G9 T4")
async def a_stop_during_a_restore_asks_for_no_repeat_that_would_undo_it(t):
    file = t.site.folder / "backup"
    await t.lock(3, holder="ann")
    await repeat_until_done(t, "backup", file)
    await t.must("/unlock", {"turbines": [3], "holder": "ann", "reason": "done"})
    async with restore_paused_at_its_lock(t, file) as restore:
        await t.set(1, run=False)
    t.demand(restore.returncode == 0, f"it exits with {restore.returncode}")
    t.demand(not (await t.settled(1))["run"], "it has undone the stop")


@trial("G9")
async def a_restore_undoes_its_own_stop_whatever_limits_are_set_meanwhile(t):
    file = t.site.folder / "backup"

    async def set_limits():
        while True:
            await t.call("/setpoints", {"turbines": [0], "power_limit_w": t.watts()})

    await run_a_library(t)
    await repeat_until_done(t, "backup", file)
    await repeat_until_done(t, "law", "rollout", "pitch_and_brake", "--turbine", 0, "--untested")
    await t.must("/parameters", {"turbines": [0], "parameters": {"cut_out_mm_s": 2900}})
    setters = [asyncio.create_task(set_limits()) for _ in range(4)]
    await repeat_until_done(t, "restore", file, "--setpoints")
    for setter in setters:
        setter.cancel()
    t.demand((await t.settled(0))["run"], "the restore has left it stopped")
