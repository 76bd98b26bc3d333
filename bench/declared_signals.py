#!/usr/bin/env python3
"""Gives every turbine of a running farm some declared inputs, and times each way of reading them,
and then one recording of them."""

import argparse
import time
import urllib.request

from recordings import Farm, is_all_stored, measure_cores, running_farm, wait_until


def time_read(farm: Farm, path: str) -> None:
    headers = {"Authorization": f"Bearer {farm.access['token']}"}
    request = urllib.request.Request(farm.access["gateways"][0] + path, headers=headers)
    took_ms = []
    for _ in range(5):
        time.sleep(0.3)
        began = time.monotonic()
        with urllib.request.urlopen(request) as reply:
            size_kb = len(reply.read()) / 1e3
        took_ms.append(1e3 * (time.monotonic() - began))
    print(f"{path}: {size_kb:.0f} kB in {min(took_ms):.0f} to {max(took_ms):.0f} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--turbines", type=int, default=1000)
    parser.add_argument("--inputs", type=int, default=12)
    flags = parser.parse_args()
    with running_farm(flags.turbines, "50") as farm:
        with (farm.folder / "up.toml").open("a") as config:
            for number in range(flags.inputs):
                config.write(f'\n[[input]]\nname = "oil_{number}"\n')
                config.write('unit = "K"\nmin = 0\nmax = 400\n')
        wait_until(lambda: sum("values" in it for it in farm.get("signals")["turbines"]) > 0)
        time.sleep(5)
        print(f"the change of type stopped {farm.get('summary')['stopped']} turbines")
        replicas: int = 3 * flags.turbines
        wait_until(lambda: int(farm.get("summary")["whole_replicas"]) == replicas)
        farm.tidal("restart", "--all")
        measure_cores(farm, "calm", lambda: time.sleep(60))
        print(f"{farm.get('summary')['commanded']} turbines are commanded")
        print(f"plant: {farm.memory_mb('tidal-plant'):.0f} MB of memory")
        for path in "/metrics", "/api/v1/signals", "/api/v1/turbines/1/signals/history":
            time_read(farm, path)
        farm.tidal("record", "--turbine", "1")
        time.sleep(30)
        measure_cores(farm, "fetching one", lambda: wait_until(lambda: is_all_stored(farm)))
        print(f"its file has {1e3 * farm.disk_mb('*.triggered'):.0f} kB")


if __name__ == "__main__":
    main()
