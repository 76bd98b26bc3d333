#!/usr/bin/env python3
"""The link from `tidal undrain` to its gateway fails just as it sends the order, which it repeats at the other gateway. The host is
drained again, with exit 0. The link heals after about 5 s. The host must stay drained. So that the failure begins at that moment,
only packets that begin with POST are dropped. With --control it begins after the undrain."""
import asyncio
import subprocess

from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, now, run


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    urls = [f"http://{site.address[name]}:8080" for name in site.gateways]
    (folder / "token").write_text(site.token)

    def command(verb, *gateways):
        words = [TIDAL, verb, "1", "--token-file", folder / "token", *(word for one in gateways for word in ("--gateway", urls[one]))]
        if (done := subprocess.run(words, capture_output=True, text=True)).returncode:
            raise CannotSetUp(f"{verb}: {done.stdout}{done.stderr}")

    command("drain", 0, 1)
    if IS_CONTROL:
        command("undrain", 0, 1)
    began = now()
    with site.cut(f"ip daddr {site.address['g0']} tcp dport 8080 @th,256,32 0x504f5354"):
        if not IS_CONTROL:
            command("undrain", 0, 1)
        await asyncio.sleep(0.5)
        command("drain", 1, 0)
        length = now() - began
    before = (await site.get(1, "/summary"))["drained_replicas"]
    await asyncio.sleep(6)
    after = (await site.get(1, "/summary"))["drained_replicas"]
    return after < before, f"the link was down for {length:.1f} s; the second drain left {before} replicas drained, and after it healed there are {after}"


run(main)
