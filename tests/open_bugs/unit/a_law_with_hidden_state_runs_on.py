"""The law `erratic` adds its process id to a static count of its calls. Like identical machines,
the hosts give their replicas the same id, so the count advances alike in all three. The law must be
given up as diverged (P14 in 793f886a). In the control the ids differ."""

import _site
from _site import NotSetUp, run_case, small_site

FATAL_LIMIT_W = 200_000  # as in tests/law/faulty_laws.hpp
OWN_IDS = ["unshare", "--pid", "--kill-child", "--mount-proc"]
_site.TIDAL = _site.TIDAL.parent / "promise_laws/tidal"


def row_under_the_law(control):
    with small_site(turbines=1) as site:
        site._prefix = lambda role, *_: OWN_IDS * (role == "host" and not control)
        site.start()
        site.require_service()
        switched = site.api("/laws/switch", {"turbines": [0], "law": "erratic"})
        limited = site.api("/setpoints", {"turbines": [0], "power_limit_w": FATAL_LIMIT_W})
        if (switched[0], limited[0]) != (200, 200):
            raise NotSetUp(f"{switched} {limited}")
        site.await_rows(lambda row: row.get("law_fault"), limit_s=5)
        return site.rows()[0]


def case(control):
    for _ in range(1 if control else 4):  # threads take ids too, so some starts give unlike ones
        if not (row := row_under_the_law(control)).get("law_fault"):
            break
    return not row.get("law_fault"), f"it is {row['state']}, with the fault {row.get('law_fault')}"


run_case(case)
