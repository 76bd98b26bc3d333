#!/usr/bin/env python3
"""Three real turbines share one group. None waits for another's device or map."""

from harness.launcher import PLANT, paused
from real_turbine_test import CYCLE_US, RealSite, run_steps

UNMAPPED, BOOTING, SOUND = range(3)  # so the group is named after a turbine that never runs


def is_sampled(site: RealSite, turbine: int) -> bool:
    """A turbine that has passed no proof test is stopped, but its unit runs."""
    status = site.status(turbine)
    return status.get("whole_replicas") == 3 and status.get("stop", {}).get("cause") == "untested"


def a_turbine_runs_while_the_others_cannot_and_one_joins_later(site: RealSite) -> None:
    site.declare_signals()
    for machine in site.addresses:
        site.deploy(machine)
    (site.home(PLANT) / f"maps/{UNMAPPED}.toml").write_text("not a map")
    with paused([site.devices[BOOTING].process.pid]):
        for machine in site.addresses:
            site.launch(machine)
        site.wait_for("the sound turbine", lambda: is_sampled(site, SOUND))
        assert not site.stop_of(BOOTING), site.status(BOOTING)
    site.wait_for("the turbine that has booted", lambda: is_sampled(site, BOOTING))
    assert is_sampled(site, SOUND) and site.status(UNMAPPED)["whole_replicas"] == 0
    assert f"turbine {UNMAPPED} stays stopped" in site.log(PLANT)


if __name__ == "__main__":
    steps = [a_turbine_runs_while_the_others_cannot_and_one_joins_later]
    run_steps(__doc__, steps, turbines=3, cycle_us=CYCLE_US)
