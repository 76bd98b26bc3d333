#!/usr/bin/env python3
"""The gateways have names (`http_name`). The second one's machine dies, and its name goes with it, as with DHCP, mDNS or a container.
`tidal set --stop` and `tidal lock` must use the first, which is sound. With --control the dead machine's name is still found."""
import asyncio
import subprocess

from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, run


async def main(folder):
    site = Site(folder, turbines=2, hosts=3)
    config = site.site / "array.toml"
    text = config.read_text()
    for gateway in site.gateways:
        line = f'http_address = "{site.address[gateway]}"'
        text = text.replace(line, f'{line}\nhttp_name = "{gateway}.tidal.test"')
    config.write_text(text)
    site.tidal("init", site.site)

    names = folder / "hosts"  # seen only in this script's mount namespace

    def publish(*gateways):
        names.write_text("127.0.0.1 localhost\n" + "".join(f"{site.address[one]} {one}.tidal.test\n" for one in gateways))

    def tidal(*words):
        return subprocess.run([TIDAL, *words, "--dir", site.site], capture_output=True, text=True, timeout=60)

    publish("g0", "g1")
    subprocess.run(["mount", "--bind", names, "/etc/hosts"], check=True)
    await site.up()
    if (before := tidal("status")).returncode:
        raise CannotSetUp(before.stderr)
    await site.kill("g1")
    publish("g0", *["g1"] * IS_CONTROL)
    done = [tidal("set", "--turbine", "0", "--stop"), tidal("lock", "--turbine", "1", "--reason", "divers")]
    await asyncio.sleep(0.3)
    runs = [row["run"] for row in await site.rows()]
    return any(runs), f"the stop and the lock exit with {[one.returncode for one in done]}, and run is {runs}: {done[0].stderr.strip()}"


run(main)
