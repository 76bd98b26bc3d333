"""Upgrade from format 10 by CHANGELOG.md. Gateway 0 is down when the export limit is last changed.
Gateway 1 is then left on the old release, says so, and gets the package too, as the changelog
advises. The last limit must be in force, and shown at both gateways. In the control gateway 1 is
upgraded with the others.

Needs: earlier releases.
"""
import time

from _site import CONTROL, G0, G1, earlier, main, need, site, wait_until

FIRST_W, LAST_W = 300_000, 900_000


def case():
    old = earlier("TIDAL_E275F5E0")
    with site(old) as it:
        it.start()
        it.await_service()
        need(it.http(0, "/export-limit", {"limit_w": FIRST_W})[0] == 200, "the first limit")
        it.terminate(G0)
        time.sleep(2)
        need(
            it.http(1, "/export-limit", {"limit_w": LAST_W}, wait_s=10)[0] == 200, "the last limit"
        )
        it.must("set", "--all", "--stop")
        it.stop()

        it.init_with_this_release()
        for machine in it.addresses:
            if machine == G1 and not CONTROL:
                it.launch(machine, old)
            else:
                it.deploy(machine)
                it.launch(machine)
        if not CONTROL:
            time.sleep(5)
            print("the old gateway's log:", it.log(G1)[-400:])
            it.terminate(G1)
            it.deploy(G1)
            it.launch(G1)
        it.await_service()
        it.run("restart", "--all")
        it.must("set", "--all", "--run")

        def shown():
            answers = [it.get(number, "/export-limit") for number in (0, 1)]
            return [(each["state"], each["limit_w"]) for each in answers]

        time.sleep(5)
        is_right = wait_until(lambda: shown() == [("limited", LAST_W)] * 2, 15, 0.5)
        shares = sum(row.get("export_share_w") or 0 for row in it.rows())
        return not is_right, (
            f"the limit was {LAST_W} W; the gateways show {shown()}, and the shares sum to {shares}"
        )


main(case)
