"""Each sync at a site's only gateway takes 0.5 s, while the hosts' disks are sound. An order
with the usual 45 cycles must be saved (P22).

--control: its disk is sound too.

Needs: quiet cores, since a busy machine gives the same symptom.
"""

from _site import IS_CONTROL, outcome, reason, run, say, told


async def case(trial):
    site, outcomes = trial.site, []
    with site.skewed("sync", 0 if IS_CONTROL else 0.5, site.gateways[0]):
        for number in range(1, 6):
            cycle = (await trial.must("/cycles", gateway=0))["cycles"][0]
            body = {"turbines": [0], "power_limit_w": 400_000 + number, "id": f"{number:016x}"}
            body |= {"expires_cycle": [cycle + 45], "first_attempt": True}
            say(told(call := await trial.call("/setpoints", body, gateway=0)))
            outcomes.append(reason(call) or outcome(call))
    trial.demand("expired" not in outcomes, f"five orders ended as {outcomes}")
    return f"five orders ended as {outcomes}"


run(case, turbines=1, hosts=3, gateways=1, controlled=True)
