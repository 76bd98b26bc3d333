"""Both gateways lose their disks. While gateway 1 is down, `tidal restore --ledgers` brings the
accounts back. If it exits with 0, they must outlive the loss of one more disk (G9, T4).

--control: gateway 1 is up.
"""

import asyncio

from _site import IS_CONTROL, need, run, say


async def case(trial):
    site, backup = trial.site, trial.site.folder / "tidal.backup"
    first, second = site.gateways
    await trial.user("olga", "operator")
    await trial.command("backup", backup)
    await trial.reboot(site.gateways, {first: {}, second: {}})
    await need(site.is_whole, "the empty gateways")
    if not IS_CONTROL:
        await site.shut_down(second)
    await asyncio.sleep(1.5)
    status, text = await trial.tidal("restore", backup, "--ledgers")
    say(status, text)
    await trial.reboot([first], {first: {}})
    if not IS_CONTROL:
        site.switch_on(second)
    await need(site.is_whole, "both gateways")
    is_kept = "olga" in str(await trial.must("/accounts"))
    trial.demand(
        is_kept or status != 0,
        "the restore exited with 0, and the loss of one disk then took its accounts",
    )
    return (
        f"the restore exited with {status}, and its accounts are {'there' if is_kept else 'gone'}"
    )


run(case, turbines=2, hosts=3)
