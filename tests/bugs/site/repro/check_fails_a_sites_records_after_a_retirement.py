#!/usr/bin/env python3
"""A site retires its first and its last turbine. It is then started anew, and runs with no fault. `tidal check` must pass the records
that are gathered from its machines. With --control none is retired."""
import sys, time
from site_rig import *


def case():
    site = Site(turbines=4, hosts=3)
    site.start()
    if "--control" not in sys.argv:
        need(site.cli("retire", "--turbine", "0,3", "--reload", site.reload, quiet=True).returncode == 0, "the retirement failed")
    verdicts = []
    for name in "during", "after":
        if name == "after":
            site.start()
        time.sleep(5)
        site.terminate(PLANT)
        site.terminate(*list(site.services))
        gathered = site.folder / name
        (gathered / "records").mkdir(parents=True)
        shutil.copy(site.data(PLANT) / "run.json", gathered)
        for file in site.folder.glob("machines/*/data/records/*.rec"):
            file.rename(gathered / "records" / file.name)
        done = subprocess.run([TIDAL, "check", gathered], capture_output=True)
        report = json.loads((gathered / "report.json").read_text())
        verdicts.append(done.returncode)
        say(name, report["verdict"], report["missing_evidence"][:3])
    return any(verdicts), f"for the run with the retirement and the one after it, the check exits with {verdicts}"


run(case)
