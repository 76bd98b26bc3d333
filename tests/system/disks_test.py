#!/usr/bin/env python3
"""Starts, stops and reloads a site whose disks cannot be read, stall, or lose what is unsynced."""

import argparse
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from harness.client import Client
from harness.launcher import GATEWAYS, PLANT, ROOT
from power_cut_test import TURBINES, PoweredSite, once

LIMIT_W = 123_000
STALL_S = 5  # longer than a replica is given to end


def expect_service(client):
    def settled():
        rows = (client.read("/status") or {}).get("turbines", [{}])
        is_settled = all(
            row.get("condition") in ("commanded", "stopped") and row.get("whole_replicas") == 3
            for row in rows
        )
        return is_settled and [(row["condition"], row.get("power_limit_w")) for row in rows]

    client.wait_for_service()
    shown = once(settled, "the turbines to settle")
    assert shown == [("commanded", LIMIT_W)] * TURBINES, shown


def stores_that_cannot_be_read_are_kept(site, client):
    """A link into a disk that is not mounted cannot be read, even by root."""
    site.stop()
    disk, unmounted = site.folder / "disk", site.folder / "unmounted"
    unmounted.mkdir()
    stores = list(site.folder.glob("machines/*/data/*/store"))
    for number, store in enumerate(stores):
        store.rename(unmounted / str(number))
        store.symlink_to(disk / str(number))
    site.switch_on()
    for machine in PLANT, *site.hosts:
        once(lambda: "cannot be read, and is untouched" in site.log(machine), "the reason")
    for number, store in enumerate(stores):
        (unmounted / str(number)).rename(store)
    expect_service(client)


def an_orderly_stop_outlasts_a_stalled_disk(site, client):
    plant = site.services.pop(PLANT)
    with site.disks[PLANT].stalled():
        time.sleep(2)  # the plant saves every second, and is then stuck in a save without proofs
        plant.terminate()
        time.sleep(STALL_S)
    assert plant.wait() == 0
    site.switch_on()
    expect_service(client)


def a_copied_library_outlasts_a_power_cut(site, client):
    library = site.tidal.parents[1] / "libexample-discon.so"
    words = ["mine", library, "--input", ROOT / "examples/discon/settings.txt", "--dir", site.site]
    subprocess.run([site.tidal, "law", "install", *words], check=True)
    copies = [site.home(machine) / "laws" for machine in [*site.hosts, *GATEWAYS]]
    for copy in copies:
        shutil.copytree(site.site / "laws", copy.with_suffix(".new")).rename(copy)
    for gateway in 0, 1:
        order = {"turbines": [gateway], "law": "mine"}
        once(lambda: client.ask(gateway, "/laws/switch", order)["status"] == 200, "the switch")
    site.terminate(PLANT)
    site.lose_power()
    for copy in copies:
        subprocess.run(["diff", "--recursive", site.site / "laws", copy], check=True)
    site.switch_on()
    client.wait_for_service()
    # A library that was running has lost its state, and no other fault will do.
    for turbine in 0, 1:
        row = client.read(f"/turbines/{turbine}")
        assert row["law"] == "mine" and row.get("law_fault") in (None, "state_lost"), row
        if "law_fault" in row:
            once(lambda: site.exit_status_of("restart", "--turbine", turbine) == 0, "the restart")
    expect_service(client)


def a_restore_through_one_gateway_gives_energy_to_both(site, client):
    backup = site.site / "backup"
    once(lambda: site.exit_status_of("backup", backup) == 0, "a whole backup")
    words = [site.tidal, "restore", backup, "--ledgers", "--gateway", site.access["gateways"][0]]
    words += ["--token-file", site.site / "gateway.token", "--ca", site.site / "authority.crt"]
    subprocess.run(words, check=True)

    def gateways_given_energy():
        entries = (client.read("/audit?text=energy/periods") or {}).get("entries", [])
        return {entry["gateway"] for entry in entries if entry["outcome"] == "done"}

    once(lambda: gateways_given_energy() == {0, 1}, "the energy at both gateways")


def a_gateway_says_whether_its_disk_may_go(site, client):
    assert site.terminate(GATEWAYS[0]) == [0]
    site.switch_on()
    client.wait_for_service()
    site.crash(GATEWAYS[1])
    assert site.terminate(GATEWAYS[0]) == [1]
    assert "keep its disk" in site.log(GATEWAYS[0])


def a_reloaded_keyring_outlasts_a_power_cut(site, _client):
    host = site.hosts[0]
    subprocess.run([site.tidal, "keys", "rotate", "--dir", site.site], check=True)
    keyring = (site.site / "machines" / site.addresses[host] / "keyring").read_bytes()
    assert keyring != (site.home(host) / "keyring").read_bytes()
    site.reload(host, keyring)
    once(lambda: (site.home(host) / "runtime/keyring").read_bytes() == keyring, "the reload")
    site.lose_power()
    assert keyring == (site.home(host) / "keyring").read_bytes()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tidal", type=Path, default=ROOT / "build/recorded_syncs/tidal")
    parser.add_argument("--only", default="", help="a part of the episode's name")
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        site = PoweredSite(flags.tidal, Path(folder), ignores="")
        client = Client(site, seed=0)
        try:
            site.switch_on()
            client.wait_for_service()
            order = {"turbines": list(range(TURBINES)), "power_limit_w": LIMIT_W}
            once(lambda: client.ask(0, "/setpoints", order)["status"] == 200, "a saved limit")
            for episode in (
                stores_that_cannot_be_read_are_kept,
                an_orderly_stop_outlasts_a_stalled_disk,
                a_copied_library_outlasts_a_power_cut,
                a_restore_through_one_gateway_gives_energy_to_both,
                a_gateway_says_whether_its_disk_may_go,
                a_reloaded_keyring_outlasts_a_power_cut,
            ):
                if flags.only in episode.__name__:
                    print(episode.__name__, flush=True)
                    episode(site, client)
        finally:
            site.crash(*site.services)


if __name__ == "__main__":
    main()
