"""Turbine 0's unit is away, and the gateways have restarted since. While `restore --setpoints`
runs, an engineer switches turbine 1's law. The restore must not undo that (B10).

--control: the gateways have not restarted.
"""

import asyncio
import signal
import subprocess

from _site import IS_CONTROL, need, replicas, run, say, send_signal


async def case(trial):
    site, file = trial.site, trial.site.folder / "backup"

    async def switch(law):
        await trial.command("law", "rollout", law, "--turbine", 1, "--untested")

    async def has_begun():
        return (await trial.must("/audit?action=lock"))["entries"][1:]

    await trial.lock(0, holder="ann")
    await trial.command("backup", file)
    await trial.must("/unlock", {"turbines": [0], "holder": "ann", "reason": "done"})
    await switch("storm_control")
    await site.freeze(site.running(*replicas(0)))
    if not IS_CONTROL:
        await trial.reboot(site.gateways)
    await asyncio.sleep(3)
    words = site.command("restore", file, "--setpoints")
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as restore:
        await need(has_begun, "the restore's first order")
        send_signal([restore.pid], signal.SIGSTOP)
        try:
            await switch("pitch_and_brake")
            await switch("storm_control")
        finally:
            send_signal([restore.pid], signal.SIGCONT)
        say((await asyncio.to_thread(restore.communicate))[0].decode())
    law = (await trial.must("/parameters"))["turbines"][1]["law"]
    trial.demand(law == "storm_control", f"storm_control was set last, but turbine 1 runs {law}")


run(case, turbines=2, hosts=3)
