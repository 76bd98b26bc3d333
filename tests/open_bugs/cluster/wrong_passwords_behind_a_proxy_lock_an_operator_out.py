"""Three callers reach a gateway as through one proxy, which names each one's address. Two give
wrong passwords. The third, who has never logged in, must still be able to (C9).

--control: they come from three addresses.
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
    for guesser in ["127.0.0.2", "127.0.0.4"] * 4:
        await log_in(trial, "not her password", guesser)
    status = await log_in(trial, PASSWORD, "127.0.0.3")
    trial.demand(status == 201, f"after other callers' wrong passwords, her own gets {status}")


run(case, turbines=1, hosts=3)
