"""A spare takes a seat in the unit of examples/turbine, and an engineer hands it back."""

import argparse
import json
import tempfile
from pathlib import Path

from controlled_test import HOSTS, SPARE, Site, it_is_commanded, take
from controlled_test import no_cycle_was_opened_or_commanded_twice

SPARE_NUMBER = len(HOSTS)


def holders(site):
    return [replica["host"] for replica in site.operate("status")["replicas"]]


def wait_for_holders(site, hosts):
    def has_followed():
        moves = site.logged("assigned")
        return moves and sorted(moves[-1]["hosts"]) == hosts

    site.wait_for(f"a move to hosts {hosts}", has_followed)
    site.wait_for_status(condition="commanded", whole_replicas=3)
    assert holders(site) == site.logged("assigned")[-1]["hosts"]


def is_commanded_without(site, host):
    """Every majority then needs both of the others."""
    site.kill(HOSTS[host])
    site.wait_for_commands(site.cycle() + 2, count=20, from_deputy=False)
    site.start_hosts(host)
    site.wait_for_status(condition="commanded", whole_replicas=3)


def it_follows_a_seat_to_the_spare(site):
    site.start_machine(SPARE, "--host", str(SPARE_NUMBER))
    site.kill(HOSTS[0])
    wait_for_holders(site, [1, 2, SPARE_NUMBER])


def it_ignores_the_old_host_when_that_returns(site):
    site.start_hosts(0)

    def is_back():
        return not json.loads(site.tidal("hosts", "--dir", "site", "--json"))["hosts"][0]["lost"]

    site.wait_for("host 0 to be heard", is_back)
    is_commanded_without(site, 1)
    assert len(site.logged("assigned")) == 1


def it_remembers_the_move_across_a_restart(site):
    site.kill("turbine")
    saved = json.loads((site.folder / "memory.json").read_text())["assignment"]
    assert saved[1] == holders(site)
    last_cycle = site.cycle()
    site.start_turbine()
    site.wait_for_commands(last_cycle, count=10)
    site.wait_for_status(condition="commanded", whole_replicas=3)


def it_follows_the_seat_back(site):
    site.tidal("hand-back", "--dir", "site", "--host", 0)
    wait_for_holders(site, [0, 1, 2])
    site.kill(SPARE)
    is_commanded_without(site, 2)
    assert not site.logged("latched")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tidal", type=Path, required=True)
    tidal = parser.parse_args().tidal.resolve()
    with tempfile.TemporaryDirectory() as folder:
        take(
            Site(tidal, Path(folder), cycle_ms=50, horizon=0, spare_after_s=3),
            it_is_commanded,
            it_follows_a_seat_to_the_spare,
            it_ignores_the_old_host_when_that_returns,
            it_remembers_the_move_across_a_restart,
            it_follows_the_seat_back,
            no_cycle_was_opened_or_commanded_twice,
        )


if __name__ == "__main__":
    main()
