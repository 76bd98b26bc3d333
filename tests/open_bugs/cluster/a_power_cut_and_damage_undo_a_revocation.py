"""A site's only gateway saves a revocation. The power fails, and the newest part of the accounts'
log is damaged. The token must not work again (C3, C7).

--control: nothing is damaged.
"""

import asyncio

from _site import IS_CONTROL, CannotSetUp, run, say, told

GATEWAY = "gateway", 0


async def case(trial):
    site = trial.site
    made = await trial.must("/tokens", {"name": "scada", "role": "operator"})
    await asyncio.sleep(2)
    before = (await site.copy_disks(GATEWAY))[GATEWAY]
    await trial.must(f"/tokens/{made['id']}", method="DELETE")
    await site.switch_off(GATEWAY)
    site.lose_unsynced_writes([GATEWAY])

    disk = site.read_disk(GATEWAY)
    log, older_bytes = bytearray(disk["accounts.db-wal"]), len(before["accounts.db-wal"])
    if len(log) <= older_bytes:
        raise CannotSetUp("the revocation did not lengthen the log")
    log[older_bytes + 100] ^= not IS_CONTROL
    site.write_disks({GATEWAY: disk | {"accounts.db-wal": bytes(log)}})
    site.switch_on(GATEWAY)
    await trial.row(0)
    say(told(call := await trial.call("/summary", token=made["token"])))
    trial.demand(call["status"] != 200, "a token whose revocation was saved works again")


run(case, turbines=1, hosts=3, gateways=1, controlled=True)
