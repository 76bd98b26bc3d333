#!/usr/bin/env python3
"""No fault. A lock, a change of role and a logbook entry are each sent under an Idempotency-Key, and repeated under it
after later changes. A repeat must not apply again, or else the header must be refused. With --control there are no repeats."""
import asyncio

from lab import IS_CONTROL, Site, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    await site.saved(0, "/accounts", {"name": "sam", "role": "viewer", "password": "slack water at noon"})
    calls = [("/lock", {"turbines": [0], "reason": "divers"}, "POST"), ("/accounts/sam", {"role": "engineer"}, "PATCH"), ("/logbook", {"text": "once"}, "POST")]

    async def send_all():
        return [(await site.call(0, path, body, method, key=path))["status"] for path, body, method in calls]

    first = await send_all()
    await site.call(0, "/unlock", {"turbines": [0]})
    await site.saved(0, "/setpoints", {"turbines": [0], "run": True})
    await site.call(0, "/accounts/sam", {"role": "viewer"}, "PATCH")
    again = None if IS_CONTROL else await send_all()
    await asyncio.sleep(0.6)
    row, entries = await site.row(0), (await site.get(0, "/logbook"))["entries"]
    role = (await site.get(0, "/accounts"))["accounts"][0]["role"]
    broken = row.get("locks") or not row["run"] or role != "viewer" or len(entries) > 1
    return broken, f"first {first}, repeats {again}; run is {row['run']}, {len(row.get('locks', []))} lock(s), sam is {role}, {len(entries)} logbook entries"


run(main)
