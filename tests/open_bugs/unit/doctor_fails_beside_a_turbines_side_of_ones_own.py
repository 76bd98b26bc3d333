"""A real unit commands examples/turbine. The doctor on one of its hosts must not ask for Tidal to
be run at that turbine (T6). The control has the simulated plant in its place."""

import subprocess
import tempfile
from pathlib import Path

from _site import PLANT, TIDAL, NotSetUp, run_case, wait_until
from example_turbine_test import ExampleSite


def case(control):
    with tempfile.TemporaryDirectory() as folder:
        site = ExampleSite(TIDAL, Path(folder), horizon=0, spares=0)

        def is_heard():
            return "power_w" in (site.ask("status", "--turbine", 0)[1] or {})

        try:
            for machine in [*site.hosts, *site.gateways, *[PLANT] * control]:
                site.launch(machine)
            if not control:
                site.start_turbine()
            if not wait_until(is_heard, 30, 0.2):
                raise NotSetUp("the unit does not hear its turbine")
            config = site.home(site.hosts[0]) / "array.toml"
            words = [TIDAL, "doctor", "--config", config, "--for", "2s"]
            said = subprocess.run(words, capture_output=True, text=True).stdout
        finally:
            site.kill(*site.services)
            if site.turbine:
                site.kill_turbine()
    print(said)
    if not said:
        raise NotSetUp("the doctor said nothing")
    complaint = next((line for line in said.splitlines() if "no answer from" in line), "")
    return bool(complaint), complaint or "the doctor misses no machine"


run_case(case)
