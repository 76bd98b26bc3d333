"""A site on format 10 tries the next release, lifts its export limit there, and rolls back, as that
release's manual allows. It then sets a limit of 300 kW, and later takes the planned stop of
CHANGELOG.md. That limit must still hold. In the control no export order is given during the
trial.

Needs: earlier releases.
"""
import time

from _site import CONTROL, earlier, main, need, site, wait_until

LIMIT_W = 300_000


def roll_to(it, tidal):
    def restart(machine):
        it.terminate(machine)
        it.launch(machine, tidal)
        return 0

    with it.upgrade(tidal, restart) as (process, lines):
        said = list(lines)
    need(process.returncode == 0, f"the rolling upgrade failed: {said}")
    it.await_service()


def order(it, limit_w):
    answer = it.http(0, "/export-limit", {"limit_w": limit_w, "ramp_w_s": 1_000_000}, wait_s=10)
    need(answer[0] == 200 and answer[1]["outcome"] == "saved", answer)


def case():
    format_10, format_11 = earlier("TIDAL_E275F5E0"), earlier("TIDAL_793F886A")
    with site(format_10) as it:
        it.start()
        it.await_service()
        order(it, 1_000_000)
        roll_to(it, format_11)
        if not CONTROL:
            order(it, None)
        roll_to(it, format_10)
        order(it, LIMIT_W)
        time.sleep(2)
        need(all(it.get(n, "/export-limit")["limit_w"] == LIMIT_W for n in (0, 1)), "no limit")
        it.must("set", "--all", "--stop")
        it.stop()

        it.init_with_this_release()
        it.start()
        need(wait_until(it.are_gateways_ready, 30, 0.1), "the gateways did not come up")

        def shown():
            answers = [it.get(number, "/export-limit") for number in (0, 1)]
            return [(each["state"], each["limit_w"]) for each in answers]

        is_right = wait_until(
            lambda: it.is_serving() and shown() == [("limited", LIMIT_W)] * 2, 25, 0.5
        )
        return not is_right, (
            f"the limit was {LIMIT_W} W; the gateways show {shown()}, and the turbines are "
            f"{[row['state'] for row in it.rows()]}"
        )


main(case)
