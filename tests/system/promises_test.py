#!/usr/bin/env python3
"""Loads a real site, breaks it, and judges what its clients were told against PROMISES.md.

Exits 1 on a breach, 2 if it could not run or its judge is blind, and 77 without the right to make
namespaces or if too little could be judged. The seed fixes the kinds of load and fault; the timing
is the machine's, so two runs differ.
"""

import asyncio
import random
import sys
import time
from functools import partial

from harness import load
from harness.async_site import AsyncSite, CannotSetUp, now
from harness.audit import enter_own_network, flag_parser, run_audit
from harness.episodes import BESIDE_ONE_FAILURE, CONTROLLED_MIXES, MIXES, TWO_NETWORK_MIXES, Faults
from harness.stalls import StallDetector
from judge import promises, verdict
from judge.timeline import Run

SKIPPED = 77
MOST_RACES_NOT_JUDGED = 0.03  # clients that keep up leave 0.3%


async def read_meters(site: AsyncSite, meters: list[dict[str, object]]) -> None:
    while True:
        if (read := site.meters()) and (not meters or read[0] != meters[-1]["utc"]):
            utc, joules = read
            meters.append({"utc": utc, "at": now() - (time.time() - utc), "joules": joules})
        await asyncio.sleep(0.1)


async def load_and_break(flags, folder):
    draw = random.Random(flags.seed)
    mix = flags.mix or draw.choice(["all", "all", "all", "units", "gateways", "single"])
    horizon, disks = draw.choice([0, 0, 3]), draw.random() < 0.75 and not flags.keep_disks
    layout = {"spares": 1, "gateways": flags.gateways, "controlled": mix in CONTROLLED_MIXES}
    networks = 2 if mix in TWO_NETWORK_MIXES else flags.networks
    layout |= {"networks": networks, "turbines_per_station": flags.turbines_per_station}
    layout |= {"turbines_per_controller": flags.turbines_per_controller}
    site = AsyncSite(flags.tidal, folder, flags.turbines, flags.hosts, horizon=horizon, **layout)
    clients = load.MixedClients(site, draw.random(), rate=flags.rate)
    await site.up()
    faults = Faults(site, random.Random(draw.random()), mix, clients, disks)
    begin = now()
    clients.may_start.set()
    meter_reader = asyncio.create_task(read_meters(site, meters := []))
    await (asyncio.sleep(flags.seconds) if flags.no_faults else faults.play(begin + flags.seconds))
    record = await asyncio.to_thread(load.finish, [clients], clients.client)
    await site.switch_off()
    meter_reader.cancel()
    faults.end_boot()
    logs = {machine: site.log(machine).splitlines() for machine in site.addresses}
    return {
        "about": f"seed {flags.seed}, mix {mix}, {flags.gateways} gateways, horizon {horizon}, "
        f"{networks} network(s), stations of {flags.turbines_per_station}, "
        f"groups of {flags.turbines_per_controller}, "
        f"disks {'damaged' if disks else 'kept'}",
        "turbines": site.turbines,
        "phases_us": [unit["phase_us"] for unit in site.plan["units"]],
        "gateways": flags.gateways,
        "horizon": horizon,
        "has_single_failures": mix in BESIDE_ONE_FAILURE,
        "begin": begin,
        "utc_offset": time.time() - now(),
        "calls": sorted(site.calls + record["calls"], key=lambda call: call["sent"]),
        "meters": meters,
        "faults": faults.faults,
        "episodes": faults.episodes,
        "boots": faults.boots,
        "log": [f"{role} {n}: {line}" for (role, n), lines in logs.items() for line in lines],
    }


def record_run(flags, folder):
    detector = StallDetector(follows_nodes=False)
    return asyncio.run(load_and_break(flags, folder)) | {"stalls": detector.long_stalls()}


def judge(flags, tidal, folder, record):
    verdict.export(tidal, [folder / boot["folder"] for boot in record["boots"]])
    run = Run(record, folder)
    broken = promises.report(run, flags.show)
    if not broken and (share := promises.share_of_races_not_judged(run)) > MOST_RACES_NOT_JUDGED:
        print(f"NOT JUDGED: O5 and O6 in {share:.0%} of their races, as the clients fell behind.")
        sys.exit(SKIPPED)
    print(f"{record['about']}:", f"BROKEN {' '.join(broken)}" if broken else "every promise held")
    if flags.forge and not broken and (missed := promises.unnoticed_forgeries(run)):
        raise CannotSetUp(f"the judge missed forgeries of {', '.join(missed)}")
    return not broken


def main():
    parser = flag_parser(__doc__)
    add = parser.add_argument
    add("--seconds", type=float, default=90, help="of faults")
    add("--turbines", type=int, default=48)
    add("--hosts", type=int, default=8, help="and one spare")
    add("--gateways", type=int, choices=[2, 3, 4], default=2)
    add("--networks", type=int, choices=[1, 2], default=1, help="a mix that cuts one has two")
    add("--turbines-per-station", type=int, default=1)
    add("--turbines-per-controller", type=int, default=1)
    add("--rate", type=float, default=100, help="power limits a second")
    add("--mix", choices=MIXES, help="of faults; by default the seed chooses")
    add("--keep-disks", action="store_true", help="damage no disk")
    add("--no-faults", action="store_true", help="a control run")
    add("--forge", action="store_true", help="then forge the record for each check to notice")
    add("--show", type=int, default=3, help="breaches to print for each check")
    flags = parser.parse_args()
    if flags.only != "judge" and not enter_own_network(with_own_processes=True):
        print("SKIPPED: it needs iproute2, and the right to make namespaces.")
        sys.exit(SKIPPED)
    try:
        run_audit(flags, record_run, partial(judge, flags))
    except CannotSetUp as error:
        print(f"Could not set up: {error}")
        sys.exit(2)


if __name__ == "__main__":
    main()
