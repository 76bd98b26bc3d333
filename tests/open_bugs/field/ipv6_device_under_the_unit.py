"""A map names its device by an IPv6 address. If `tidal-turbine check`, `tidal init` and the
doctor's reading of maps accept that, the turbine must run under the rules of
tidal-turbine@.service.
--control: the address is IPv4."""

import subprocess
import sys
from pathlib import Path

from _real_plant import OneRealTurbine
from _surroundings import CONTROL, PLANT, TIDAL, main, require


def case(folder, make_site):
    site = make_site(OneRealTurbine, host="127.0.0.1" if CONTROL else "::1")
    check = subprocess.run(
        [TIDAL.with_name("tidal-turbine"), "check", site.map], capture_output=True, text=True
    )
    if check.returncode != 0 and "host" in check.stderr:
        return False, "the address is refused"
    require(check.returncode == 0, check.stdout + check.stderr)
    site.declare_signals()
    unit = Path("deploy/systemd/tidal-turbine@.service").resolve()
    site.prefixes[PLANT] = [
        sys.executable,
        "-B",
        Path(__file__).resolve().with_name("_as_unit.py"),
        unit,
    ]
    site.start_turbine()
    if site.generates(20):
        return False, "the turbine runs"
    require("Address family" in site.log(PLANT), f"another cause: {site.log(PLANT)}")
    print(site.log(PLANT))
    return (
        True,
        "the map passes every check, but the service cannot reach its device: "
        f"{site.stops()[0]['cause']}",
    )


main(case)
