"""No service takes the folder beneath a disk that is not mounted for its disk."""

import asyncio
import signal
import subprocess

from harness.launcher import PLANT, send_signal
from trials.trial import holders, trial

WATTS = 123_000
RANDOM_SUBSETS = 3


async def give_orders(t):
    await t.lock(0, holder="ann")
    await t.set(1, run=False)
    await t.set(2, power_limit_w=WATTS)


async def demand_orders(t, after):
    await t.whole()  # which also demands that no unit is behind
    locked, stopped, limited = [await t.row(turbine) for turbine in range(3)]
    is_kept = (
        holders(locked) == ["ann"] and not stopped["run"] and limited["power_limit_w"] == WATTS
    )
    t.demand(is_kept, f"after {after}, it shows {locked}, {stopped} and {limited}")


def put_disks_aside(site):
    """Each machine's data is now on a disk that has yet to be mounted."""
    for home in map(site.home, site.addresses):
        (home / "data").rename(home / "disk")
        (home / "data").mkdir()


def mount(site, machine, disk_of=None):
    subprocess.run(
        ["mount", "--bind", site.home(disk_of or machine) / "disk", site.home(machine) / "data"],
        check=True,
    )


def unmount(site, machine):
    subprocess.run(["umount", "--lazy", site.home(machine) / "data"], check=True)


def demand_nothing_beneath(t, machines):
    found = [file for machine in machines for file in (t.site.home(machine) / "data").iterdir()]
    t.demand(not found, f"a service wrote beneath its disk: {found}")


@trial("P3")
async def disks_that_are_mounted_late_in_any_order_keep_every_order(t):
    site, machines = t.site, list(t.site.addresses)
    await give_orders(t)
    await site.switch_off()
    put_disks_aside(site)
    subsets = [machines, [*site.hosts, PLANT]]
    subsets += [
        t.draw.sample(machines, t.draw.randrange(1, len(machines))) for _ in range(RANDOM_SUBSETS)
    ]
    for late in subsets:
        for machine in machines:
            if machine not in late:
                mount(site, machine)
            site.boot(machine)
        await asyncio.sleep(1)
        order = t.draw.sample(late, len(late))
        for done, machine in enumerate(order):
            demand_nothing_beneath(t, order[done:])
            t.demand(
                not site.children(machine), f"{machine} has started processes without its disk"
            )
            mount(site, machine)
            await asyncio.sleep(t.draw.choice([0, 0.4]))
        await demand_orders(t, f"mounting {order}")
        await site.switch_off()
        for machine in machines:
            unmount(site, machine)

    # Nor does a machine start on its neighbor's disk, which to it is as good as empty.
    for machine, other in zip(machines, machines[1:] + machines[:1]):
        mount(site, machine, disk_of=other)
        site.boot(machine)
    await asyncio.sleep(1)
    t.demand(not site.children(*machines), "a service has started on another machine's disk")
    for machine in machines:
        t.demand(
            "tidal init-disk" in site.log(machine).splitlines()[-1],
            f"{machine} does not say why it waits",
        )
        unmount(site, machine)
        mount(site, machine)
    await demand_orders(t, "mounting the right disks")


@trial("P3 P12")
async def disks_that_drop_out_in_service_are_failing_and_never_empty(t):
    site, machines = t.site, list(t.site.addresses)
    await give_orders(t)
    await site.switch_off()
    put_disks_aside(site)
    for machine in machines:
        mount(site, machine)
        site.boot(machine)
    await demand_orders(t, "a start on mounted disks")

    for machine in machines:
        unmount(site, machine)
    await asyncio.sleep(1)
    t.demand(
        all(service.poll() is None for service in site.services.values()),
        "a service has ended with the loss of its disk",
    )
    send_signal(site.children(*machines), signal.SIGKILL)
    await asyncio.sleep(2)
    demand_nothing_beneath(t, machines)
    for machine in t.draw.sample(machines, len(machines)):
        mount(site, machine)
    await demand_orders(t, "the disks' return")
    for home in map(site.home, machines):  # the processes that found no disk have ended with 1
        (home / "log").write_text("")
