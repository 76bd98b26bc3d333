"""The grid asks for a cut at once, and the farm sheds it as fast as the manual says. The alarm
`export_exceeded` is for a farm that is over its limit "from 30 s after a change and its ramp", so
there must be none. With --control the limit has the default ramp."""
import time

from _array import farm, need, run, wait_until

LIMIT_W = 600_000


def case(control):
    with farm() as it:

        def output_w():
            return it.call("/export-limit")[1]["output_w"]

        need(wait_until(lambda: output_w() > 1_950_000, 30, 0.2), "too little flow")
        ordered = time.time()
        ramp = [] if control else ["--ramp", "1000MW/s"]
        answer = it.tidal("export-limit", f"{LIMIT_W}W", *ramp)
        need(answer.returncode == 0, "the limit was not saved")
        need(wait_until(lambda: output_w() <= LIMIT_W, 30, 0.1), "the farm did not come down")
        kept_s = time.time() - ordered
        highest_w = 0
        for _ in range(60):
            time.sleep(0.2)
            highest_w = max(highest_w, output_w())
        alarms = it.call("/alarms?show=all")[1]["alarms"]
        raised = [one["raised_utc_ms"] / 1e3 for one in alarms if one["kind"] == "export_exceeded"]
        print(it.tidal("alarms").stdout)
        return (
            bool(raised),
            f"the farm was under {LIMIT_W} W after {kept_s:.1f} s, and then gave {highest_w} W at "
            "most; export_exceeded was "
            + (f"raised {raised[0] - ordered:.1f} s after the order" if raised else "not raised"),
        )


run(case)
