"""The gateways' wall clocks are set back by half a second, as a time daemon may do, in a ten-minute
period in which a turbine is stopped. Both disks are then replaced in turn by the manual's three
steps. The report must still have that period's availability and lost energy.

The control does not set the clocks back. In both, the clocks are hurried through the period in
steps of 0.85 s, so that the case takes some 110 s."""
import os
import struct
import subprocess
import time
from pathlib import Path

from _site import CONTROL, Site, main, need, site

NOON_S, DAY_S = 43_200, 86_400
IN_MILLISECONDS = """
static void shift(struct timespec* it) {
  const int64_t ns = it->tv_sec * 1000000000 + it->tv_nsec + *ahead_s * 1000000;
  *it = (struct timespec){ns / 1000000000, ns % 1000000000};
}
static void shift_stamps"""


class FinelyClockedSite(Site):
    ahead_ms = 0

    def step_clocks(self, by_ms):
        self.ahead_ms += by_ms
        file = os.open(self.folder / "clock", os.O_WRONLY | os.O_CREAT)
        os.write(file, struct.pack("q", self.ahead_ms))
        os.close(file)

    def since_noon_s(self):
        return (time.time() + self.ahead_ms / 1000) % DAY_S - NOON_S

    def launch(self, machine, tidal=None, **environment):
        library = self.folder / "wall_clock.so"
        if not library.exists():
            text = Path("tests/open_bugs/stored/_wall_clock.c").read_text()
            text = text.replace("static void shift_stamps", IN_MILLISECONDS)
            stamp = "((struct timespec*)CMSG_DATA(it))"
            text = text.replace(f"{stamp}->tv_sec += *ahead_s", f"shift{stamp}")
            text = text.replace("now->tv_sec += *ahead_s", "shift(now)")
            words = ["cc", "-O2", "-shared", "-fPIC", "-o", library, "-xc", "-"]
            subprocess.run(words, input=text, text=True, check=True)
        if machine[0] == "gateway":
            environment |= {"LD_PRELOAD": str(library), "WALL_CLOCK_FILE": f"{self.folder}/clock"}
        super().launch(machine, tidal, **environment)


def figures(it):
    period = it.get(0, "/report?turbine=0")["steps"][NOON_S // 600]
    return round(sum(period["time_s"].values()), 1), period["lost_kwh"]["stop"]


def case():
    with site(kind=FinelyClockedSite) as it:
        it.step_clocks(-1000 * int(it.since_noon_s() + 6))
        it.edit_config("cycle_us = 10000", "cycle_us = 20000")  # so that no step leaves a gap
        it.start()
        it.await_service()
        it.must("set", "--turbine", "0", "--stop")
        need(it.since_noon_s() < -1, "the site came up too late")
        time.sleep(8)
        it.step_clocks(0 if CONTROL else -500)
        time.sleep(1)
        while it.since_noon_s() < 625:
            it.step_clocks(850)
            time.sleep(0.14)
        before = figures(it)
        need(before[0] >= 600 + 0.2 * (not CONTROL), f"the period has a gap: {before}")
        for gateway in it.gateways:
            need(it.terminate(gateway) == [0], "a gateway did not exit with 0")
            it.wipe(gateway)
            it.launch(gateway)
            it.await_service()
        time.sleep(7)
        after = figures(it)
        line = f"(seconds observed, kWh lost to the stop) went from {before} to {after}"
        return after[0] < 590, line


main(case)
