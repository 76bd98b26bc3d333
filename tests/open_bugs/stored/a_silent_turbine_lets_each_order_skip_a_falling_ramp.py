"""Six turbines have a plant each, and one of those is off. A program passes on a grid limit that
keeps moving a little, far below the output. docs/export-limit.md says that later changes keep
the ramp's rate. In the control every plant runs."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from _site import CONTROL, Site, main, need, site, wait_until

RAMP_W_S, ORDERS = 5_000, 80


class Nacelles(Site):
    def __init__(self, *given, **options):
        super().__init__(*given, **options)
        for number in range(1, self.turbines):
            self.addresses["plant", number] = f"{self._network}.9.{number + 1}"
        for config in self.site.glob("machines/*/array.toml"):
            config.unlink()
        config = self.site / "array.toml"
        head, _, rest = config.read_text().partition("\n[[plant]]\n")
        section, _, tail = rest.partition("\n\n")
        plants = [section.replace(".9.1", f".9.{number + 1}") for number in range(self.turbines)]
        config.write_text(head + "".join(f"\n[[plant]]\n{one}\n" for one in plants) + "\n" + tail)
        self.edit_config()


def case():
    with site(turbines=6, kind=Nacelles) as it:

        def limit():
            return it.get(0, "/export-limit")

        it.start()
        it.await_service()
        it.must("export-limit", "2400kW")
        need(wait_until(lambda: limit()["output_w"] > 2_370_000, 30, 0.2), "no power")
        if not CONTROL:
            it.terminate(("plant", 5))
        time.sleep(5)
        began, targets, calls = time.monotonic(), [limit()["target_w"]], []
        with ThreadPoolExecutor(12) as pool:  # a 504 takes 3 s, and its order stands
            for number in range(ORDERS):
                order = {"limit_w": 600_000 + 100 * (number % 3), "ramp_w_s": RAMP_W_S}
                calls.append(pool.submit(it.http, 0, "/export-limit", order))
                time.sleep(random.uniform(0.3, 0.4))
                targets.append(limit()["target_w"])
            took_s = time.monotonic() - began
        last = limit()
        need(last["limit_w"] == order["limit_w"], f"{last} after {calls[-1].result()}")
        print(targets)
        rate_w_s = (targets[0] - targets[-1]) / took_s
        return rate_w_s > 1.5 * RAMP_W_S, (
            f"with a ramp of {RAMP_W_S} W/s the target fell by {rate_w_s:.0f} W/s, "
            f"and the farm gives {limit()['output_w']} W"
        )


main(case)
