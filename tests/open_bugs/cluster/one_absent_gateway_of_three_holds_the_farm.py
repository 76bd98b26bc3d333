"""A site with three gateways is stopped in good order, and one gateway does not come back. Every
disk is kept, so the turbine should run by itself (G2).

--control: all three come back.
"""

from _site import IS_CONTROL, PLANT, run, until


async def case(trial):
    site = trial.site
    await site.shut_down(PLANT)
    await trial.reboot(list(site.addresses), stay_down=[] if IS_CONTROL else site.gateways[2:])
    await trial.row(0, lambda row: row["whole_replicas"] == 3, "a cold start", gateway=0)

    async def is_released():
        return not (await trial.row(0, gateway=0)).get("awaits_locks")

    trial.demand(await until(is_released, 15), "after 15 s the turbine still awaits its locks")


run(case, turbines=1, hosts=3, gateways=3)
