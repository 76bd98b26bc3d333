"""A parameter is set in a hold that no gateway remembers, and the unit's disks are copied. Older
disks are released at a gateway whose clock is an hour behind, and the parameter is set again. When
the copy comes back and is confirmed, the turbine must not run on the first value (P3, P17).

--control: the clock is right.
"""

from _histories import LATER, confirm_everywhere, cut_out, held_start, set_cut_out, unit_disks
from _site import IS_CONTROL, run, say


async def case(trial):
    site, (first, second) = trial.site, trial.site.gateways
    oldest, forgetful = await unit_disks(site), await site.copy_disks(first)
    await held_start(trial, away=second)
    await set_cut_out(trial, 2800, gateway=0)
    copy = await unit_disks(site)

    await site.switch_off(first)
    site.controls[first].set("wall", 0 if IS_CONTROL else -3600)
    row = await held_start(trial, oldest | forgetful, away=second)
    say((await site.confirm_locks(0, [row], without=[1]))["answer"])
    await set_cut_out(trial, LATER, gateway=0)

    await held_start(trial, copy)
    row = await confirm_everywhere(trial)
    kept = await cut_out(trial)
    trial.demand(
        kept == LATER or row.get("awaits_locks") or not row["run"],
        f"the turbine is {row['state']} with a cut-out of {kept}, which {LATER} had replaced",
    )


run(case, turbines=1, hosts=3, controlled=True)
