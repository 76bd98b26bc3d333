#!/usr/bin/env python3
"""Saves a lock, an unlock, a stop and a limit, and then starts the site with every subset of the
six disks old or empty. Each turbine must keep its change, or be held with a reason, unless every
copy went back. Each turbine has one change and one subset of its replicas' disks, and each start
has one subset of the plant's and the gateways'. The case `latched` loses a latched stop instead."""

import argparse
import itertools
import shutil
import tempfile
import time
from pathlib import Path

from harness.client import Client, results_of
from harness.launcher import GATEWAYS, LONG_WAIT_S, PLANT, ROOT, Site, paused, wait_until

LIMIT_W = 123_000
HOSTS = 3


def subsets(items):
    return [set(one) for size in range(4) for one in itertools.combinations(items, size)]


IS_KEPT = {
    "lock": lambda row: len(row.get("locks", [])) == 1 and not row["run"],
    "unlock": lambda row: not row.get("locks") and not row["run"],
    "stop": lambda row: not row["run"],
    "limit": lambda row: row["power_limit_w"] == LIMIT_W,
}
CASES = list(itertools.product(IS_KEPT, subsets(range(3))))  # by turbine
LOST_UNITS = {turbine for turbine, (_, replicas) in enumerate(CASES) if len(replicas) == 3}


def is_released(row):
    return row["whole_replicas"] == 3 and "run" in row and not row.get("awaits_locks")


def is_held_with_reason(row):
    return row.get("hold", {}).get("reason") == "setpoints_lost" or "objecting_gateways" in row


def is_latched_by_silence(row):
    return row.get("stop", {}).get("cause") in ("watchdog", "no_majority")


class Trial:
    def __init__(self, tidal, folder):
        self.site = Site(tidal, folder, len(CASES), HOSTS)
        self.client = Client(self.site, seed=0)
        self.nodes = [*self.site.replicas_on(*range(HOSTS)), PLANT, *GATEWAYS]

    def order(self, change, path, **body):
        turbines = [turbine for turbine, case in enumerate(CASES) if case[0] == change]
        if path == "/unlock":
            known = self.client.get("/cycles")["known_stops"]
            body["known_stops"] = [known[turbine] for turbine in turbines]
        answer = self.client.ask(0, path, body | {"turbines": turbines})
        assert {it["outcome"] for it in results_of(answer)} == {"saved"}, answer

    def wait_for(self, is_done, what, check=lambda row: None):
        """Until both gateways show that of every turbine. Checks all that they show meanwhile."""
        rows = []

        def are_done():
            pages = [self.client.read("/status", gateway) for gateway in (0, 1)]
            rows[:] = [row for page in pages if page for row in page["turbines"]]
            for row in rows:
                check(row)
            return all(pages) and all(map(is_done, rows))

        if not wait_until(are_done, LONG_WAIT_S, 0.03):
            raise TimeoutError(f"no {what}: {[row for row in rows if not is_done(row)]}")
        return rows[: len(CASES)]

    def copy_of(self, node, age):
        return self.site.folder / age / self.site.data_folder(node).name

    def copy_disks(self, age):
        with paused(self.site.pids(GATEWAYS) if self.site.services else []):
            for node in self.nodes:
                shutil.copytree(self.site.data_folder(node), self.copy_of(node, age))

    def put_back(self, node, age):
        shutil.rmtree(self.site.data_folder(node))
        if age != "empty":
            shutil.copytree(self.copy_of(node, age), self.site.data_folder(node))

    def start_anew(self):
        self.site.start()
        self.client.wait_for_service()
        self.wait_for(is_released, "start")

    def try_every_subset(self, age):
        self.save_the_changes()
        for others in subsets([PLANT, *GATEWAYS]):
            print(f"{age} disks at {sorted(others)}", flush=True)
            self.try_with(age, others)

    def save_the_changes(self):
        """All in one generation, so that only the change itself sets the old disks apart."""
        self.order("unlock", "/lock", holder="eve", reason="diving")
        self.wait_for_every_replica()
        self.copy_disks("old")
        self.order("lock", "/lock", holder="eve", reason="diving")
        self.order("unlock", "/unlock", holder="eve", reason="done")
        self.order("stop", "/setpoints", run=False)
        self.order("limit", "/setpoints", power_limit_w=LIMIT_W)
        self.wait_for_every_replica()
        self.site.stop()
        self.copy_disks("new")

    def wait_for_every_replica(self):
        def agree(turbine):
            rows = [self.client.get(f"/turbines/{turbine}", gateway) for gateway in (0, 1)]
            return len({it.get("revision") for row in rows for it in [row, *row["replicas"]]}) == 1

        assert wait_until(lambda: all(map(agree, range(len(CASES)))), LONG_WAIT_S)

    def start_with(self, age, others):
        for node in self.nodes:
            went_back = node[2] in CASES[node[1]][1] if node[0] == "turbine" else node in others
            self.put_back(node, age if went_back else "new")
        self.site.start()

    def act_as_engineer(self, rows):
        """Overrides every hold without a look."""
        for row in rows:
            if hold := row.get("hold"):
                body = {name: hold[name] for name in ("formation", "revision")}
                self.client.ask(0, f"/turbines/{row['turbine']}/reform", body)
        self.wait_for(lambda row: is_released(row) or "objecting_gateways" in row, "cold start")
        self.site.exit_status_of("confirm-locks", "--all", "--reason", "permits checked")

    def try_with(self, age, others):
        def is_settled(row):
            return is_released(row) or (row["turbine"] in LOST_UNITS and is_held_with_reason(row))

        def check(row):
            change = CASES[row["turbine"]][0]
            if row["turbine"] in excused:
                return
            if is_released(row):
                assert IS_KEPT[change](row), f"the {change} is lost: {row}"
            if change != "limit":
                assert row.get("mode", "parked") in ("stopping", "parked"), f"it runs: {row}"

        self.start_with(age, others)
        excused = LOST_UNITS if len(others) == 3 else set()
        rows = self.wait_for(is_settled, "start or reason", check)
        held = {row["turbine"] for row in rows if not is_released(row)}
        assert held == LOST_UNITS - excused, f"these are held: {held}"
        if PLANT in others:
            self.wait_for(lambda row: "stop" in row or row["turbine"] in LOST_UNITS, "latch")
        else:
            assert all(row.get("stop", {}).get("cause") != "unproven" for row in rows), rows

        # A confirmation retakes what a gateway knows. The turbine knows only its locks, and nothing
        # retakes an unlock.
        lost = {"unlock"} | ({"stop", "limit"} if others >= set(GATEWAYS) else set())
        excused = excused | {turbine for turbine in LOST_UNITS if CASES[turbine][0] in lost}
        self.act_as_engineer(rows)
        self.wait_for(is_released, "release", check)
        self.site.exit_status_of("restart", "--all")
        self.wait_for(lambda row: "stop" not in row or "locks" in row, "restart", check)
        self.site.kill(*self.site.services)

    def copy_between_two_plants(self):
        """Returns whether every turbine ran before and after, which a long stall can prevent."""
        self.site.terminate(PLANT)
        self.copy_disks("old")
        self.wait_for(lambda row: row["condition"] in ("silent", "stale"), "end of the plant")
        self.site.launch(PLANT)
        # A turbine stands still until its first command, and so has no stop to latch until then.
        rows = self.wait_for(lambda row: "mode" in row or is_latched_by_silence(row), "command")
        return all("mode" in row for row in rows)

    def lose_latched_stops(self):
        """The copies are from while only the plant was stopped, so they have a proof that the units
        accept. No order is given after that, and no unit cold-starts."""
        deadline = time.monotonic() + LONG_WAIT_S
        while not self.copy_between_two_plants():
            assert time.monotonic() < deadline, "turbines keep latching before the pause"
            print("A stall has latched a turbine before the pause. Making new copies.", flush=True)
            shutil.rmtree(self.site.folder / "old")
            self.site.exit_status_of("restart", "--all")
        with paused(self.site.processes_of(*self.site.hosts)):
            time.sleep(1)  # for longer than a turbine rides through
        self.wait_for(lambda row: is_latched_by_silence(row) and is_released(row), "latch")
        self.site.stop()
        for node in set(self.nodes) - set(GATEWAYS):
            self.put_back(node, "old")
        self.site.start()
        rows = self.wait_for(lambda row: "behind" in row or is_released(row), "cold start")
        assert all("latched" in row.get("behind", {}) for row in rows), f"they run: {rows}"
        self.act_as_engineer(rows)
        rows = self.wait_for(is_released, "release")
        assert all("stop" in row or not row["run"] for row in rows), f"they run: {rows}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["old", "empty", "latched"])
    parser.add_argument("--tidal", type=Path, default=ROOT / "build/tidal")
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="tidal-old-disks-") as folder:
        trial = Trial(flags.tidal.resolve(), Path(folder))
        try:
            trial.start_anew()
            if flags.case == "latched":
                trial.lose_latched_stops()
            else:
                trial.try_every_subset(flags.case)
        except Exception:
            for machine, service in trial.site.services.items():
                print(f"{machine}, status {service.poll()}:\n{trial.site.log(machine)[-4000:]}")
            raise
        finally:
            trial.site.stop()


if __name__ == "__main__":
    main()
