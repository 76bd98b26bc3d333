"""Starts this build on what an earlier release stored, and looks for all that it had reported."""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import tarfile
import tempfile
import tomllib
from pathlib import Path
from subprocess import PIPE
from typing import Any

import facts
from facts import HOSTS, LATCHED, LOCKED, OTHER_LAW, STOPPED, TURBINES
from harness.client import Client, results_of
from harness.launcher import (
    GATEWAYS,
    PLANT,
    ROOT,
    START_LIMIT_S,
    LocalArray,
    Site,
    eventually,
    send_signal,
)

MOST_ATTEMPTS = 3


class StoredSite(Site):
    """The site in a fixture, with its own addresses, configs and keys."""

    def __init__(self, tidal, stored, hosts=HOSTS, spares=0):
        super().__init__(tidal, stored.with_name("running"), TURBINES, hosts, spares)
        shutil.rmtree(self.folder)
        shutil.copytree(stored, self.folder)
        config = tomllib.loads((self.site / "array.toml").read_text())
        self.addresses = {(kind, n): config[kind][n]["address"] for kind, n in self.addresses}
        self.access = json.loads((self.site / "access.json").read_text())


def require(old, new, what):
    """Waits for them, since a gateway reads its ledgers after it has begun to answer."""
    try:
        eventually(lambda: not any(facts.missing(old, new())), what)
    except TimeoutError:
        raise AssertionError("\n".join(facts.missing(old, new(), what))) from None


def require_ledgers(client, said):
    for gateway in 0, 1:
        require(said["ledgers"], lambda: facts.ledger_facts(client, gateway), "the ledgers")
        now = facts.ledger_facts(client, gateway)
        assert now["tokens"] == said["ledgers"]["tokens"], now["tokens"]
        assert "gone" not in [account["name"] for account in now["accounts"]]
        for token, status in said["tokens"].items():
            assert client.ask(gateway, "/session", token=token)["status"] == status
    login = {"name": "omar", "password": facts.PASSWORD}
    assert client.ask(0, "/session", login)["status"] == 201


def require_everything(client, said):
    client.wait_for_service()
    for gateway in 0, 1:
        require(said["turbines"], lambda: facts.turbine_facts(client, gateway), "the turbines")
        assert len(facts.turbine_facts(client, gateway)["locks"]) == len(said["turbines"]["locks"])
        # A span's end is rounded to a second of the gateway's timeline, which a restart shifts.
        history, span = said["history"][gateway], (said["span"][0], said["span"][1] + 1000)
        require(history, lambda: facts.history_facts(client, gateway, *span), "the history")
        # The old release ran on for a few seconds after it had reported, and so only gained.
        old, new = said["energy"][gateway], facts.energy_facts(client, gateway)
        if old:
            assert 0 < old["energy_kwh"] <= new["energy_kwh"] < 3 * old["energy_kwh"], (old, new)
            assert all(new["time_s"][state] >= 0.9 * s for state, s in old["time_s"].items()), new
    require_ledgers(client, said)

    # Nobody has to confirm or restart anything.
    def is_serving():
        rows = client.get("/status")["turbines"]
        return not any(row.get("awaits_locks") or row["state"] == "held" for row in rows)

    eventually(is_serving, "the units to be let run")
    require(said["latched"], lambda: facts.latched_stops(client), "the latched stops")
    assert len(facts.latched_stops(client)) == 1, facts.latched_stops(client)


def order(client, path, body, token=None):
    """The HTTP status, and the reason for a refusal. An order that is refused because of a stall
    never applies, so it is given again, as an operator would do."""
    for _ in range(MOST_ATTEMPTS):
        answer = client.ask(0, path, body, token=token)
        print(path, answer["status"], answer["text"])
        (result,) = results_of(answer)
        if result["outcome"] != "refused" or result["reason"] not in ("expired", "no_majority"):
            break
        client.wait_for_service()
    return answer["status"], result.get("reason")


def require_old_orders_can_be_undone(client, said):
    def outcome_of(path, turbine, token=None, **body):
        return order(client, path, {"turbines": [turbine]} | body, token)

    if said["turbines"]["locks"]:
        for token in next(iter(said["tokens"])), None:  # erin's session, and the site token
            assert outcome_of("/setpoints", LOCKED, run=True) == (409, "locked")
            stop = client.get("/cycles")["known_stops"][LOCKED]
            assert outcome_of("/unlock", LOCKED, token, known_stops=[stop]) == (200, None)
        assert outcome_of("/setpoints", LOCKED, run=True) == (200, None)
    assert outcome_of("/setpoints", STOPPED, run=True) == (200, None)
    assert outcome_of("/restart", LATCHED) == (200, None)
    eventually(lambda: not facts.latched_stops(client), "the restart")


def put_back_old_disks(array, client, stored):
    """One replica and one gateway find their old folders when they are restarted."""
    for node in ("turbine", STOPPED, 0), ("gateway", 1):
        (pid,) = array.pids([node])
        folder = array.data_folder(node)
        send_signal([pid], signal.SIGSTOP)
        shutil.rmtree(folder)
        shutil.copytree(stored / "run/data" / folder.name, folder)
        send_signal([pid], signal.SIGKILL)
        eventually(lambda: array.pids([node]) != [pid], "a new process")
    client.wait_for_service()
    order(client, "/setpoints", {"turbines": [STOPPED], "power_limit_w": 99_000})

    def shown_by_replicas():
        rows = client.get(f"/turbines/{STOPPED}", gateway=1)["replicas"]
        return [(row.get("whole"), row.get("run"), row.get("power_limit_w")) for row in rows]

    eventually(lambda: shown_by_replicas() == [(True, True, 99_000)] * 3, "the replica to rejoin")


def test_up(tidal, scratch, _release):
    stored = scratch / "up"
    said = json.loads((stored / "facts.json").read_text())
    array = LocalArray(tidal, shutil.copytree(stored, scratch / "running"), TURBINES, HOSTS)
    try:
        array.start()
        client = Client(array, seed=0)
        require_everything(client, said)
        require_old_orders_can_be_undone(client, said)
        put_back_old_disks(array, client, stored)
        said["ledgers"]["shelved"] = []  # the restart has ended that stop's shelving
        assert facts.ledger_facts(client, 0)["shelved"] == []
        require_ledgers(client, said)
        assert facts.turbine_facts(client, 1)["locks"] == []
    finally:
        array.stop()


def test_site(tidal, scratch, release):
    said = json.loads((scratch / "site/facts.json").read_text())
    site = StoredSite(tidal, scratch / "site")
    client = Client(site, seed=0)
    if release == 2:  # whose links had other keys
        config = site.home(PLANT) / "array.toml"
        refusal = subprocess.run([tidal, "host", "--config", config, "--plant", "0"], stderr=PIPE)
        assert refusal.returncode == 2 and b"tidal keys write" in refusal.stderr, refusal
        subprocess.run([tidal, "init", site.site], check=True)
    try:
        # Each machine migrates alone, and some only when the others are already running.
        for machines in [GATEWAYS[0], PLANT, *site.hosts[:2]], [*site.hosts[2:], GATEWAYS[1]]:
            for machine in machines:
                site.deploy(machine)
                site.boot(machine)
            eventually(lambda: all("Running" in site.log(one) for one in machines), "a start")
        require_everything(client, said)
        require_old_orders_can_be_undone(client, said)
    finally:
        site.stop()
    subprocess.run([tidal, "export", site.gather_records()], check=True)  # of both releases


def test_held(tidal, scratch, _release):
    said = json.loads((scratch / "held/facts.json").read_text())
    site = StoredSite(tidal, scratch / "held")
    client = Client(site, seed=0)

    def is_run_by_its_library():
        row = client.get(f"/turbines/{OTHER_LAW}")
        return (row.get("law"), row.get("condition")) == ("own", "commanded")

    try:
        for machine in site.addresses:
            site.deploy(machine)
        start_held_site(site, client, said)
        eventually(is_run_by_its_library, "the library")
        assert facts.latched_stops(client) == []
    finally:
        site.stop()


def test_check(tidal, scratch, _release):
    """Each obstacle to a planned stop is named, and no file is changed by looking for them."""

    def obstacles_at(folder):
        def files():
            return {file: file.is_file() and file.read_bytes() for file in folder.rglob("*")}

        before = files()
        command = [tidal, "upgrade", "--config", folder / "array.toml", "--check-stop", "--json"]
        done = subprocess.run(command, stdout=PIPE)
        obstacles = json.loads(done.stdout)["obstacles"]
        assert done.returncode == bool(obstacles) and files() == before, done
        return "\n".join(obstacles)

    site = StoredSite(tidal, scratch / "held")
    for folder in site.site, *map(site.home, site.addresses):
        assert obstacles_at(folder) == "", folder

    host = site.home(("host", site.hosts_of(OTHER_LAW)[0]))
    (host / "laws/own/library.so").write_text("damaged")
    assert "laws/own" in obstacles_at(host)
    shutil.rmtree(host / "laws")
    assert "runs the control law" in obstacles_at(host)

    config = site.site / "array.toml"
    config.write_text(config.read_text().replace("[[plant]]\n", "[[plant]]\nreal = true\n"))
    maps = site.site / "maps"
    maps.mkdir()
    example = (ROOT / "examples/driver/files.toml").read_text()
    example = re.sub(r"\[\[fault\]\][^[]*", "", example)  # which the site does not declare
    one_speed = re.sub(r"\[second_speed\][^[]*", "", example)
    for turbine, text, driver in (
        (1, one_speed, "libfiles.so"),
        (2, example, "libfiles.so"),
        (4, example, "libof_the_last_release.so"),
    ):
        shutil.copy(next(tidal.parent.glob(f"tests/**/{driver}")), maps)
        text = text.replace("libfiles.so", driver).replace("/run/turbine", f"{scratch}/{turbine}")
        (maps / f"{turbine}.toml").write_text(text)
    first, second = obstacles_at(site.site).split("\n" + str(maps))
    assert "maps/1.toml" in first and "second_speed" in first, first
    assert "4.toml" in second and "tidal_driver_write_safe_values" in second, second


def test_backup(tidal, scratch, _release):
    said = json.loads((scratch / "up/facts.json").read_text())
    for row in said["turbines"]["setpoints"]:
        row.pop("restarts", None)  # which no backup has
    array = LocalArray(tidal, scratch, TURBINES, HOSTS)
    backup = scratch / "up/tidal.backup"
    newer = scratch / "newer.backup"
    newer.write_text(re.sub(r'{"backup":\d+,', '{"backup":99,', backup.read_text()))
    try:
        array.start()
        client = Client(array, seed=0)
        refusal = subprocess.run(array.command("restore", newer, "--ledgers"), stderr=PIPE)
        assert refusal.returncode == 2 and b"format 99" in refusal.stderr, refusal
        assert len(client.get("/accounts")["accounts"]) == 1
        subprocess.run(array.command("restore", backup, "--setpoints", "--ledgers"), check=True)
        require(said["turbines"], lambda: facts.turbine_facts(client), "the turbines")
        # A new array has an account `demo` of its own, and cycles that no shelving was counted in.
        accounts = said["ledgers"]["accounts"]
        accounts[:] = [account for account in accounts if account["name"] != "demo"]
        del said["ledgers"]["shelved"]
        require_ledgers(client, said)
    finally:
        array.stop()


def regrouped_site(tidal: Path, stored: Path) -> StoredSite:
    """Gives the machines a config with groups of five and one, as the manual says."""
    site = StoredSite(tidal, stored, hosts=3, spares=1)
    config = site.site / "array.toml"
    sizes = "turbines_per_controller = 5\nturbines_per_station = 5"
    config.write_text(config.read_text().replace("turbines_per_station = 1", sizes))
    refusal = subprocess.run([tidal, "init", site.site], stderr=PIPE)
    assert refusal.returncode == 2 and b"--regroup" in refusal.stderr, refusal
    subprocess.run([tidal, "init", site.site, "--regroup"], check=True)
    for machine in site.addresses:
        site.deploy(machine)
    return site


def machines_not_ready(site: Site) -> int:
    def is_ready(config: Path) -> bool:
        command = [site.tidal, "upgrade", "--config", config, "--check-stop"]
        return subprocess.run(command).returncode == 0

    return sum(not is_ready(site.home(machine) / "array.toml") for machine in site.addresses)


def start_held_site(site: Site, client: Client, said: dict[str, Any]) -> None:
    """The hold must go on until the second gateway is back, and then end by itself."""
    for machine in site.addresses.keys() - {GATEWAYS[1]}:
        site.boot(machine)
    eventually(lambda: facts.held_turbines(client) == TURBINES, "the hold to go on")
    site.boot(GATEWAYS[1])
    client.wait_for_service()
    eventually(lambda: facts.held_turbines(client) == 0, "the hold to end")
    for gateway in 0, 1:
        require(said["turbines"], lambda: facts.turbine_facts(client, gateway), "the turbines")


def start_regrouped_site(site: Site, stored: Path) -> Client:
    said = json.loads((stored / "facts.json").read_text())
    client = Client(site, seed=0)
    start_held_site(site, client, said)
    require(said["latched"], lambda: facts.latched_stops(client), "the latched stops")
    assert len(facts.latched_stops(client)) == 1, facts.latched_stops(client)
    assert order(client, "/setpoints", {"turbines": [LOCKED], "run": True}) == (409, "locked")
    assert len(list(site.home(site.hosts[0]).glob("data/turbine-*"))) == 2
    assert (site.home(PLANT) / "data/earlier-runs/1/run.json").exists()  # whose seats were others
    return client


def require_no_early_start(site: Site, stored: Path) -> None:
    """One machine still runs with the config from before, so no host may be regrouped."""
    gateway, host = GATEWAYS[1], site.hosts[0]
    for name in "array.toml", "keyring":
        shutil.copy(stored / "machines" / site.addresses[gateway] / name, site.home(gateway))
    site.boot(gateway)
    eventually(lambda: "Running" in site.log(gateway), "a start")
    site.boot(host)
    assert site.services.pop(host).wait(START_LIMIT_S) == 1
    assert "before any machine is regrouped" in site.log(host), site.log(host)
    assert len(list(site.home(host).glob("data/turbine-*"))) == TURBINES
    site.terminate(gateway)
    site.deploy(gateway)


def test_regroup(tidal: Path, scratch: Path, _release: int) -> None:
    site = regrouped_site(tidal, scratch / "home")
    assert machines_not_ready(site) == 0
    try:
        require_no_early_start(site, scratch / "home")
        client = start_regrouped_site(site, scratch / "home")
        assert machines_not_ready(site) == 0
        before = facts.turbine_facts(client)
        assert site.exit_status_of("backup", scratch / "grouped.backup") == 0
        with open(scratch / "grouped.backup") as backup:
            assert json.loads(backup.readline())["latched"] == [LATCHED]
        assert order(client, "/setpoints", {"turbines": [0], "power_limit_w": 9_000})[0] == 200
        assert site.exit_status_of("restore", scratch / "grouped.backup", "--setpoints") == 0
        require(before, lambda: facts.turbine_facts(client), "the turbines")
    finally:
        site.stop()
    config = site.site / "array.toml"
    config.write_text(config.read_text().replace("controller = 5", "controller = 1"))
    subprocess.run([tidal, "init", site.site, "--regroup"], check=True)
    site.deploy(site.hosts[0])
    assert machines_not_ready(site) == 1
    site.boot(site.hosts[0])
    assert site.services.pop(site.hosts[0]).wait(START_LIMIT_S) == 2
    assert "saved by a group of 5" in site.log(site.hosts[0]), site.log(site.hosts[0])


def test_regroup_away(tidal: Path, scratch: Path, _release: int) -> None:
    """The check objects, but a spare may also take over between the check and the stop."""
    site = regrouped_site(tidal, scratch / "away")
    assert machines_not_ready(site) >= 2

    def replicas_on(host: int) -> int:
        return site.ask("hosts")[1]["hosts"][host]["whole"]

    try:
        start_regrouped_site(site, scratch / "away")
        eventually(lambda: replicas_on(3) == TURBINES, "the spare to have the replicas")
        assert site.exit_status_of("hand-back", "--host", 1) == 0
        eventually(lambda: replicas_on(1) == TURBINES, "the replicas to come back")
    finally:
        site.stop()


def test_other_site(tidal: Path, scratch: Path, _release: int) -> None:
    """The new site has no latched stop, so only its order to run could start that turbine."""
    said = json.loads((scratch / "site/facts.json").read_text())["turbines"]
    for row in said["setpoints"]:
        del row["restarts"]  # which no backup has
    assert said["setpoints"][LATCHED]["run"]
    said["setpoints"][LATCHED]["run"] = False
    sizes = {"turbines_per_station": 3, "turbines_per_controller": 3}
    site = Site(tidal, scratch / "new", TURBINES, HOSTS, **sizes)
    client = Client(site, seed=0)

    try:
        site.start()
        client.wait_for_service()
        parts = "--setpoints", "--ledgers", "--other-site"
        command = site.command("restore", scratch / "site/tidal.backup", *parts)
        words = subprocess.run(command, stderr=PIPE, text=True).stderr
        assert f"latched stop, and are switched off: {LATCHED}." in words, words
        require(said, lambda: facts.turbine_facts(client), "the turbines")
    finally:
        site.stop()


def test_records(tidal, scratch, release):
    for kind in "up", "sim":
        said = json.loads((scratch / kind / "facts.json").read_text())["records"]
        run = scratch / kind / "run"
        before = {file: file.read_bytes() for file in [run / "run.json", *run.glob("records/*")]}
        subprocess.run([tidal, "export", run], check=True)
        for name, old in said["tables"].items():
            assert facts.table_facts(run / name, old["columns"]) == old, (kind, name)
        # Format 2's own check also lacked evidence of the turbine that was latched throughout.
        lacking = [f"turbine {LATCHED}: it was never commanded"] * ((release, kind) == (2, "up"))
        checked = subprocess.run([tidal, "check", run], stdout=PIPE, text=True)
        assert checked.returncode == (1 if lacking else 3), checked
        assert release < 12 or "Not judged: the replay of" in checked.stdout, checked
        report = json.loads((run / "report.json").read_text())
        assert report["missing_evidence"] == lacking and report["violations"] == [], report
        judged = [name for name, tally in report["promises"].items() if tally["checked"] > 0]
        then = [name for name, tally in said["promises"].items() if tally["checked"] > 0]
        assert judged == (then if release >= 12 else ["P1", "P2", "P5"]), report["promises"]
        assert all(file.read_bytes() == content for file, content in before.items())


def main():
    every = test_up, test_site, test_held, test_check, test_backup, test_records
    every += test_regroup, test_regroup_away, test_other_site
    tests = {test.__name__[5:]: test for test in every}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("test", choices=tests)
    parser.add_argument("format", help="of the fixture, such as 13 or 13-three-hosts")
    options = parser.parse_args()
    build = Path(os.environ["TIDAL_BINARY_DIR"])
    with tempfile.TemporaryDirectory() as scratch:
        with tarfile.open(facts.FIXTURES / f"format-{options.format}.tar.xz") as archive:
            archive.extractall(scratch)
        facts.set_wall_clock(facts.OPENED_AT, build / "tests/libshifted_wall_clock.so")
        try:
            tests[options.test](build / "tidal", Path(scratch), int(options.format.split("-")[0]))
        except BaseException:
            for log in Path(scratch).rglob("*log"):
                print(f"---- {log}\n{log.read_text()[-2000:]}")
            raise


if __name__ == "__main__":
    main()
