"""A turbine starts, generates and is then limited, while two gateways watch. No gateway's report
may later show less time in a category than it has shown (E3).

--control: the site has one gateway.
"""

import asyncio

from _site import IS_CONTROL, Trial, need, now, run


async def case(trial: Trial) -> None:
    site, most_s = trial.site, {}

    async def is_generating() -> bool:
        return all(row["state"] == "generating" for row in await site.rows())

    await need(is_generating, "all to generate", 60)
    await trial.must("/setpoints", {"turbines": [0, 1, 2, 3], "power_limit_w": 20_000})
    end = now() + 45
    while now() < end:
        for gateway in range(len(site.gateways)):
            for row in (await trial.must("/report", gateway=gateway))["turbines"]:
                for category, time_s in row["time_s"].items():
                    key = gateway, row["turbine"], category
                    most_s[key] = max(most_s.get(key, 0), time_s)
                    text = f"{category} fell from {most_s[key]} s to {time_s} s"
                    trial.demand(time_s > most_s[key] - 0.005, text)
        await asyncio.sleep(0.5)


run(case, turbines=4, hosts=3, gateways=1 if IS_CONTROL else 2)
