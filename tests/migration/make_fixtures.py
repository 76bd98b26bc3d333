"""Makes fixtures/format-N.tar.xz with the programs of an earlier release. Run it once per release:

    git archive COMMIT | tar -x -C OLD && make -C OLD
    python3 make_fixtures.py N OLD/build/tidal build/tests/libshifted_wall_clock.so

The archive has a folder of `tidal up` (up/), a site with a folder for each machine (site/), a
backup of each, and a simulated run (sim/). From format 12 on, it also has a site that runs a
library, and was stopped during a hold (held/). facts.json in each is what that release said of it.
With --three-hosts it makes format-N-three-hosts.tar.xz instead, whose two sites can be regrouped.
Both were stopped during a hold, one with a drained host's replicas on a spare (away/), and one
after they had come back (home/).
All keys, tokens and passwords are made for the fixture, and open nothing else.
"""

import argparse
import json
import shutil
import subprocess
import tarfile
import tempfile
import time
from pathlib import Path
from typing import Any

import facts
from facts import LATCHED, LOCKED, OTHER_LAW, RESTARTED, STOPPED
from harness.client import Client, body_of
from harness.launcher import GATEWAYS, LocalArray, Site, eventually, paused

SCENARIO = """name = "fixture"
seed = 1
duration_s = 3
array = { turbines = 3, hosts = 4 }
operators = { count = 2, setpoints_per_s = 10, zipf = 1.1, watch_hz = 1 }
event = [
  { at_s = 0.3, do = "pause", target = "leader:0", for_ms = 50 },
  { at_s = 0.6, do = "kill", target = "hosts-of:1:2", for_ms = 700 },
  { at_s = 2.5, do = "restart_turbine", target = "turbine:all" },
]
"""

# It only feathers. An installed law also has a copy of the C library, here Debian 12's glibc.
LIBRARY = "void DISCON(float* swap, int* fail) { swap[44] = 1.5f; swap[46] = 0; *fail = 0; }"


def post(client, path, body=None, **options):
    answer = client.ask(0, path, body or {}, **{"method": "POST"} | options)
    assert 200 <= answer["status"] < 300, answer
    return json.loads(answer["text"] or "{}")


def make_people(client):
    """Returns the tokens, with the status that each must get."""
    for name, role in ("erin", "engineer"), ("omar", "viewer"), ("gone", "operator"):
        post(client, "/accounts", {"name": name, "role": role, "password": facts.PASSWORD})
    post(client, "/accounts/omar", {"role": "operator"}, method="PATCH")
    session = post(client, "/session", {"name": "erin", "password": facts.PASSWORD})["token"]
    good, revoked = (post(client, "/tokens", {"name": name}, token=session) for name in ("a", "b"))
    for path in "/accounts/gone", f"/tokens/{revoked['id']}":
        assert client.ask(0, path, method="DELETE")["status"] < 300
    return {session: 200, good["token"]: 200, revoked["token"]: 401}


def latch(array, client, turbine):
    with paused(array.pids([("turbine", turbine, 0), ("turbine", turbine, 1)])):
        time.sleep(1.5)
    client.wait_for_service()


def give_orders(array, client, release, erin):
    post(client, "/setpoints", {"turbines": [0], "power_limit_w": 123_000}, token=erin)
    post(client, "/setpoints", {"turbines": [0], "speed_limit_urad_s": 1_100_000})
    post(client, "/parameters", {"turbines": [0], "parameters": {"proportional_gain": 177}})
    post(client, "/setpoints", {"turbines": [STOPPED], "run": False})
    latch(array, client, RESTARTED)
    post(client, "/restart", {"turbines": [RESTARTED]})
    latch(array, client, LATCHED)
    if release < 10:
        return
    post(client, "/lock", {"turbines": [LOCKED, STOPPED], "reason": "divers"}, token=erin)
    post(client, "/lock", {"turbines": [LOCKED], "reason": "gearbox"})
    unlock = {"turbines": [STOPPED]}
    if release >= 12:
        unlock["known_stops"] = [client.get("/cycles")["known_stops"][STOPPED]]
    post(client, "/unlock", unlock, token=erin)
    post(client, "/laws/switch", {"turbines": [OTHER_LAW], "law": "storm_control"})
    tuning = {"turbines": [OTHER_LAW], "parameters": {"derating_from_mm_s": 2_500}}
    eventually(lambda: body_of(client.ask(0, "/parameters", tuning)), "the other law")
    for limit_w in 2_000_000, 2_400_000:
        post(client, "/export-limit", {"limit_w": limit_w, "ramp_w_s": 900_000})
    post(client, "/logbook", {"text": "Heard the gearbox.", "turbine": LOCKED}, token=erin)
    post(client, "/webhook", {"url": "http://127.0.0.1:9/alarms", "priority": "high"})


def handle_alarms(client):
    def raised():
        alarms = client.get("/alarms?show=all")["alarms"]
        return {it["turbines"][0]: it["id"] for it in alarms if it["kind"] == "safe_stop"}

    eventually(lambda: raised().keys() >= {LATCHED, RESTARTED}, "an alarm for each stop")
    post(client, f"/alarms/{raised()[RESTARTED]}/acknowledge")
    post(client, f"/alarms/{raised()[LATCHED]}/shelve", {"for_s": 4 * 3600, "reason": "no boat"})


def fill(array, release):
    """Stores every kind of data in a running array, and returns what the array then says."""
    client = Client(array, seed=0)
    client.wait_for_service()
    tokens = make_people(client)
    give_orders(array, client, release, erin=next(iter(tokens)))
    handle_alarms(client)
    time.sleep(12)  # for the rotors to yield some energy, and for the history to be written
    times = client.get("/history?last_s=30")["utc_ms"]
    span = [times[0], times[-3]]
    said = {
        "tokens": tokens,
        "turbines": facts.turbine_facts(client),
        "latched": facts.latched_stops(client),
        "ledgers": facts.ledger_facts(client, 0),
        "span": span,
        "history": [facts.history_facts(client, gateway, *span) for gateway in (0, 1)],
        "energy": [facts.energy_facts(client, gateway) for gateway in (0, 1)],
    }
    assert [stop["turbine"] for stop in said["latched"]] == [LATCHED], said["latched"]
    assert array.exit_status_of("backup", array.folder / "tidal.backup") == 0
    return said


def records_of(tidal, run):
    """Exports and checks a run, and takes away what that wrote."""
    subprocess.run([tidal, "export", run], check=True)
    subprocess.run([tidal, "check", run], check=False)  # format 2 expects every turbine to run
    report = json.loads((run / "report.json").read_text())
    tables = {file.name: facts.table_facts(file) for file in sorted(run.glob("*.csv"))}
    for file in [*run.glob("*.csv"), *run.glob("report.*")]:
        file.unlink()
    return {"tables": tables, "promises": report["promises"]}


def fill_and_restart(array, release):
    """Only the records of a second, short run are kept, as they would be most of the archive."""
    try:
        array.start()
        said = fill(array, release)
        array.stop()
        for records in list(array.folder.rglob("records")):
            shutil.rmtree(records)
        array.start()
        Client(array, seed=0).wait_for_service()
        time.sleep(1)  # for the gateways to confirm the locks
    finally:
        array.stop()
    for boot in array.folder.glob("boot-*"):
        shutil.rmtree(boot)
    return said


def make_up(tidal, release, folder):
    array = LocalArray(tidal, folder, facts.TURBINES, facts.HOSTS)
    return fill_and_restart(array, release) | {"records": records_of(tidal, array.run)}


def make_site(tidal, release, folder):
    return fill_and_restart(Site(tidal, folder, facts.TURBINES, facts.HOSTS), release)


def make_held(tidal, _release, folder):
    site = Site(tidal, folder, facts.TURBINES, facts.HOSTS)
    (folder / "input").write_text("unused\n")
    library = [folder / "own.so", "--input", folder / "input"]
    compiler = ["cc", "-shared", "-fPIC", "-nostdlib", "-xc", "-", "-o", library[0]]
    subprocess.run(compiler, input=LIBRARY, text=True, check=True)
    subprocess.run([tidal, "law", "install", "own", *library, "--dir", site.site], check=True)
    for machine in site.addresses:
        site.deploy(machine)
        shutil.copytree(site.site / "laws", site.home(machine) / "laws", dirs_exist_ok=True)
    client = Client(site, seed=0)
    try:
        site.start()
        client.wait_for_service()
        post(client, "/laws/switch", {"turbines": [OTHER_LAW], "law": "own"})
        post(client, "/setpoints", {"turbines": [0], "power_limit_w": 123_000})
        site.stop()
        for machine in site.addresses.keys() - {GATEWAYS[1]}:
            site.launch(machine)
        eventually(lambda: facts.held_turbines(client) == facts.TURBINES, "the hold")
        post(client, "/lock", {"turbines": [LOCKED], "reason": "divers"})
        post(client, "/setpoints", {"turbines": [STOPPED], "run": False})
        said = {"turbines": facts.turbine_facts(client)}
    finally:
        site.stop()
    for records in list(folder.rglob("records")):
        shutil.rmtree(records)
    return said


def make_three_hosts(tidal: Path, release: int, folder: Path, comes_back: bool) -> dict[str, Any]:
    site = Site(tidal, folder, facts.TURBINES, hosts=3, spares=1)
    client = Client(site, seed=0)

    def on_spare() -> int:
        return site.ask("hosts")[1]["hosts"][3]["whole"]

    try:
        site.start()
        client.wait_for_service()
        give_orders(site, client, release, erin=next(iter(make_people(client))))
        assert site.exit_status_of("drain", 1) == 0 and on_spare() == facts.TURBINES
        post(client, "/setpoints", {"turbines": [RESTARTED], "power_limit_w": 234_000})
        if comes_back:
            assert site.exit_status_of("undrain", 1) == 0
            eventually(lambda: on_spare() == 0, "the replicas to come back")
            eventually(lambda: list(folder.rglob("released/*")), "the spare to give them up")
            time.sleep(3)  # for all of them
        site.stop()
        for machine in site.addresses.keys() - {GATEWAYS[1]}:
            site.launch(machine)
        eventually(lambda: facts.held_turbines(client) == facts.TURBINES, "the hold")
        said = {"turbines": facts.turbine_facts(client), "latched": facts.latched_stops(client)}
        assert [stop["turbine"] for stop in said["latched"]] == [LATCHED], said["latched"]
    finally:
        site.stop()
    for records in list(folder.rglob("records")):
        shutil.rmtree(records)
    return said


def make_home(tidal: Path, release: int, folder: Path) -> dict[str, Any]:
    return make_three_hosts(tidal, release, folder, comes_back=True)


def make_away(tidal: Path, release: int, folder: Path) -> dict[str, Any]:
    return make_three_hosts(tidal, release, folder, comes_back=False)


def make_sim(tidal, _release, folder):
    (folder / "scenario.toml").write_text(SCENARIO)
    subprocess.run([tidal, "sim", folder / "scenario.toml", "--out", folder / "run"], check=True)
    return {"records": records_of(tidal, folder / "run")}


def without_litter(member):
    """Logs hold the paths at which the fixture was made, and SQLite remakes its -shm files."""
    if member.name.endswith(("log", "/pid", "/runtime", "-shm")):
        return None
    member.uid = member.gid = member.mtime = 0
    member.uname = member.gname = ""
    return member


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("format", type=int)
    parser.add_argument("tidal", type=Path)
    parser.add_argument("clock", type=Path, help="build/tests/libshifted_wall_clock.so")
    parser.add_argument("--three-hosts", action="store_true")
    options = parser.parse_args()
    name = f"format-{options.format}"
    makers = [make_sim, make_up, make_site] + [make_held] * (options.format >= 12)
    if options.three_hosts:
        name, makers = f"{name}-three-hosts", [make_home, make_away]
    with tempfile.TemporaryDirectory() as scratch:
        for make in makers:
            facts.set_wall_clock(facts.MADE_AT, options.clock.resolve())
            folder = Path(scratch, make.__name__.removeprefix("make_"))
            folder.mkdir()
            said = make(options.tidal, options.format, folder)
            (folder / "facts.json").write_text(json.dumps(said, indent=1))
        with tarfile.open(facts.FIXTURES / f"{name}.tar.xz", "w:xz") as archive:
            for folder in sorted(Path(scratch).iterdir()):
                archive.add(folder, folder.name, filter=without_litter)


if __name__ == "__main__":
    main()
