"""One turbine has latched a safe stop, whose state docs/api.md defines as "needs a restart". `tidal
restart --unproven` rightly skips it, but neither it nor the audit trail may say that this turbine
needs no restart. With --control no stop is latched."""
import re

from _array import farm, latch, need, run


def case(control):
    with farm() as it:
        if not control:
            latch(it, 3)
        done = it.tidal("restart", "--unproven")
        detail = it.call("/audit?action=restart")[1]["entries"][0].get("detail", "")
        print(done.stdout + done.stderr + "audit trail: " + detail)
        stopped = [row["turbine"] for row in it.rows() if row["state"] == "safe_stop"]
        need(stopped == ([] if control else [3]), f"turbines {stopped} are stopped")
        counted = re.search(r"(\d+) needed no restart", detail)
        is_false = (bool(stopped) and "A04: needs no restart" in done.stdout) or (
            counted and int(counted[1]) > 4 - len(stopped)
        )
        return is_false, (
            f"{len(stopped)} of 4 turbines need a restart; the command says of "
            f"{done.stdout.count('needs no restart')} that they need none"
        )


run(case)
