"""`tidal restart` needs --turbine, --all or --unproven, and exits with 2 without one. A script that
passes `--unproven=$SETTING` with that setting off has named no turbine, so it must release no stop.
With --control the setting is on."""
import time

from _array import farm, latch, run


def case(control):
    with farm() as it:
        latch(it, 3)
        flag = "--unproven=" + ("true" if control else "false")
        done = it.tidal("restart", flag)
        print(done.stdout + done.stderr)
        time.sleep(1)
        is_released = "stop" not in it.rows()[3]
        return is_released, (
            f"`tidal restart {flag}` exited with {done.returncode}, and the no_majority stop of "
            f"a turbine that nobody named {'was released' if is_released else 'stays'}"
        )


run(case)
