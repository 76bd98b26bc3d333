"""Two callers reach a gateway as through one proxy, which names each one's address. The first gives
wrong passwords. The second must still be able to log in (C9).

--control: they come from two addresses.
"""

import json

from _site import IS_CONTROL, run
from trials.trial import PASSWORD


async def log_in(trial, password, caller):
    body = json.dumps({"name": "olga", "password": password})
    request = (
        f"POST /api/v1/session HTTP/1.1\r\nHost: {trial.site.addresses['gateway', 0]}:8080\r\n"
        f"X-Forwarded-For: {caller}\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    )
    return await trial.raw(0, request.encode(), source=caller if IS_CONTROL else "127.0.0.9")


async def case(trial):
    await trial.must("/accounts", {"name": "olga", "role": "operator", "password": PASSWORD})
    for _ in range(7):
        await log_in(trial, "not her password", "127.0.0.2")
    status = await log_in(trial, PASSWORD, "127.0.0.3")
    trial.demand(status == 201, f"after another caller's wrong passwords, her own gets {status}")


run(case, turbines=1, hosts=3)
