"""`tidal check` cannot judge every promise on a site's records. Its exit status must then differ
from that of a run in which all held (T1). The control checks a simulation, which is judged in
full."""

import subprocess
import time

from _site import TIDAL, run_case, small_site


def case(control):
    with small_site() as site:
        if control:
            scenario, run = site.folder / "calm.toml", site.folder / "run"
            scenario.write_text("duration_s = 1\narray = { turbines = 2, hosts = 3 }")
            subprocess.run([TIDAL, "sim", scenario, "--out", run], check=True)
        else:
            site.start()
            site.require_service()
            time.sleep(2)
            site.stop()
            run = site.gather_records()
        done = subprocess.run([TIDAL, "check", run], capture_output=True, text=True)
    print(done.stdout)
    is_partial = "in part" in done.stdout or "not judged" in done.stdout
    verdict = f"judged {'in part' if is_partial else 'in full'}, it exits with {done.returncode}"
    return is_partial and done.returncode == 0, verdict


run_case(case)
