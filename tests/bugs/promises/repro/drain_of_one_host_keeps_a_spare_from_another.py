#!/usr/bin/env python3
"""Host 0 is drained, and keeps running. Host 1, which is not drained, dies. The idle spare must take over
its replica: the manual lets a drain of a third host refuse only a hand-back. With --control nothing is drained."""
from lab import IS_CONTROL, CannotSetUp, Site, run, until


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3, spares=1, spare_after_s=2).up()
    if not IS_CONTROL and (call := await site.call(0, "/hosts/0/drain", {}))["status"] != 200:
        raise CannotSetUp(f"the drain got {call['answer']}")
    await site.kill("h1")

    async def has_moved():
        return 3 in [one["host"] for one in (await site.row(0))["replicas"]] and await site.is_whole()

    if await until(has_moved, 15):
        return False, "the spare took over"
    whole = (await site.row(0))["whole_replicas"]
    await site.kill("h0")

    async def is_stopped():
        return (await site.row(0))["state"] == "safe_stop"

    await until(is_stopped, 3)
    return True, f"15 s after host 1 died the spare has nothing, and {whole} replicas are left; with the drained host off, the turbine is {(await site.row(0))['state']}"


run(main)
