#!/usr/bin/env python3
"""Of three gateways, the third is cut from the others. A viewer is made an operator, which is saved. She then stops a turbine with
the command line, which is given the third gateway first. It may answer 503, so that the next is asked, but must not say that she is
a viewer. With --control nothing is cut."""
import asyncio
import subprocess

from lab import IS_CONTROL, LINK_PORT, CannotSetUp, Site, outcome, run


async def main(folder):
    site, ada = await Site(folder, turbines=2, hosts=3, gateways=3).up(), {"name": "ada", "password": "a long long password"}
    await site.saved(0, "/accounts", ada | {"role": "viewer"})
    token = (await site.call(0, "/session", ada))["answer"]["token"]
    rules = [site.link("g2"), f"ip saddr {site.address['g2']} tcp dport {LINK_PORT}"]
    with site.cut(*([] if IS_CONTROL else rules)):
        await asyncio.sleep(3)
        if outcome(await site.call(0, "/accounts/ada", {"role": "operator"}, method="PATCH")) != "saved":
            raise CannotSetUp("the promotion was not saved")
        await asyncio.sleep(1)
        gateways = [f"--gateway=http://{site.address[name]}:8080" for name in reversed(site.gateways)]
        done = subprocess.run([site.program, "set", "--turbine", "0", "--stop", *gateways], env={"TIDAL_TOKEN": token}, capture_output=True, text=True)
        await asyncio.sleep(0.5)
        runs = (await site.row(0))["run"]
    return runs, f"the stop exited with {done.returncode}, and said {(done.stdout + done.stderr).strip()!r}; run is {runs}"


run(main)
