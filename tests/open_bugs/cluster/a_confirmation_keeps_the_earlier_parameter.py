"""Each gateway sees a parameter set in a history of its own, the later one under a clock that is an
hour behind. A confirmation must keep the later value, or leave the turbine held (P17).

--control: the clock is right.
"""

from _histories import LATER, confirm_everywhere, cut_out, held_start, set_cut_out, unit_disks
from _site import IS_CONTROL, run


async def case(trial):
    site, (first, second) = trial.site, trial.site.gateways
    oldest = await unit_disks(site)
    row = await held_start(trial, away=first)
    await site.confirm_locks(1, [row], without=[0])
    await set_cut_out(trial, 2800, gateway=1)

    site.controls[first].set("wall", 0 if IS_CONTROL else -3600)
    await held_start(trial, oldest, away=second)
    await set_cut_out(trial, LATER, gateway=0)

    await held_start(trial)
    row = await confirm_everywhere(trial)
    kept = await cut_out(trial)
    trial.demand(
        kept == LATER or row.get("awaits_locks"),
        f"the turbine is {row['state']} with a cut-out of {kept}, which {LATER} had replaced",
    )


run(case, turbines=1, hosts=3, controlled=True)
