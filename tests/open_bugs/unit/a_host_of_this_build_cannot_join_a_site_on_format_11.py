"""One host of a site on 793f886a restarts with this build. Its replica must rejoin, or there is no
rolling upgrade (G6 in 793f886a). In the control it restarts with its own build.

Needs: earlier releases.
"""

import os
from pathlib import Path

import _site
from _site import TIDAL, run_case, small_site


def case(control):
    _site.TIDAL = Path(os.environ["TIDAL_793F886A"], "tidal")
    with small_site(turbines=1) as site:
        site.start()
        site.require(lambda row: row.get("whole_replicas") == 3, "three replicas")
        site.kill(site.hosts[0])
        site.require(lambda row: row.get("whole_replicas") == 2, "the loss of a replica")
        site.launch(site.hosts[0], tidal=None if control else TIDAL)
        is_back = site.await_rows(lambda row: row.get("whole_replicas") == 3, limit_s=10)
        said = site.log(site.hosts[0]).strip().rpartition("\n")[2]
    return not is_back, "the replica rejoined" if is_back else f"the replica stays out: {said}"


run_case(case)
