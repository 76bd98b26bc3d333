"""A program asks for one mean of a span of 20 s, in all of which a turbine's limit was 100 kW. The
limit is set just after the middle of one of history's own steps of 20 s. With --control the program
asks for each second, and takes the mean itself."""
import time

from _array import farm, need, run

SPAN_S, LIMIT_W = 20, 100_000


def case(control):
    with farm() as it:

        def history(points):
            to_ms = round(time.time() * 1e3) - 1_000
            span = f"from_utc_ms={to_ms - SPAN_S * 1_000}&to_utc_ms={to_ms}"
            return it.call(f"/turbines/0/history?{span}&points={points}")[1]

        time.sleep(13)
        step_began = history(1)["utc_ms"][0] / 1e3
        time.sleep((step_began + 11 - time.time()) % SPAN_S)
        need(it.tidal("set", "--turbine", 0, "--power", f"{LIMIT_W}W").returncode == 0, "not saved")
        time.sleep(SPAN_S + 3)
        answer = history(SPAN_S if control else 1)
        limits_w = answer["power_limit_w"]
        need(limits_w and None not in limits_w, "history has a gap")
        mean_w = sum(limits_w) / len(limits_w)
        return (
            mean_w > 1.05 * LIMIT_W,
            f"the limit has been {LIMIT_W} W for {SPAN_S + 3} s; for {SPAN_S} s of those history "
            f"gives {mean_w:.0f} W, from {time.time() - answer['utc_ms'][0] / 1e3:.0f} s ago",
        )


run(case)
