"""A backup is restored through gateway 0 alone. Gateway 1 is restarted, which by the manual brings
it the energy, and says `current`. Gateway 0's disk is then given up by the manual's three steps.
The restored energy must stay.

In the control the restore names both gateways."""
import subprocess
import time

from _clocks import HOUR_S, ClockedSite
from _site import CONTROL, G0, G1, TIDAL, main, need, site


def energy_kwh(it, gateway, before_ms):
    day = time.strftime("%Y-%m-%d", time.gmtime(before_ms / 1000))
    steps = it.get(gateway, f"/report?day={day}")["steps"]
    return sum(each["energy_kwh"] or 0 for each in steps if each["from_utc_ms"] < before_ms)


def set_clocks(it, of_day_s):
    """Returns the time that they then show."""
    ahead_s = int(of_day_s - time.time() % (24 * HOUR_S))
    for gateway in it.gateways:
        it.set_clock(gateway, ahead_s)
    return time.time() + ahead_s


def case():
    with site(kind=ClockedSite) as it:
        before_ms = 1000 * (set_clocks(it, 12 * HOUR_S + 30) + 60)
        it.start()
        it.await_service()
        time.sleep(11)
        saved = energy_kwh(it, 0, before_ms)
        need(saved > 0.5, "the turbines gave no energy")
        it.must("backup", it.folder / "backup")
        it.terminate(G0, G1)
        it.wipe(G0, G1)
        set_clocks(it, 13 * HOUR_S - 4)
        it.launch(G0)
        it.launch(G1)
        it.await_service()
        time.sleep(26)  # they copy a period from each other some 20 s after its end

        words = [TIDAL, "restore", it.folder / "backup", "--ledgers"]
        words += ["--token-file", it.site / "gateway.token", "--ca", it.site / "authority.crt"]
        for url in it.access["gateways"][: 2 if CONTROL else 1]:
            words += ["--gateway", url]
        subprocess.run(words, check=True, capture_output=True)
        need(energy_kwh(it, 0, before_ms) > 0.95 * saved, "the energy was not restored")
        it.restart(G1)
        need(it.terminate(G0) == [0], "gateway 0 did not exit with 0")
        it.wipe(G0)
        it.launch(G0)
        it.await_service()
        time.sleep(8)
        shown = [round(energy_kwh(it, number, before_ms), 2) for _, number in it.gateways]
        return min(shown) < 0.95 * saved, f"of {saved:.2f} restored kWh, the gateways show {shown}"


main(case)
