#!/usr/bin/env python3
"""Tries the promises that random load never reaches: each needs a sequence of steps.

Run from the project's root. Every trial gets a new site under load. The seed draws its gateways, its
values, and the machines that fail between its steps. Exits 1 on a breach, and 2 if a trial was not set up.
"""

import argparse
import asyncio
import random
import resource
import traceback

import access_trials
import backup_trials
import export_trials
import lab
import law_trials
import network_trials
import opcua_trials
import order_trials
import outage_trials
import site_trials
import tool_trials
import watch_trials
from trial import Broken, Trial, TRIALS


async def play(function, site, folder, seed):
    folder.mkdir()
    site = {"turbines": 8, "hosts": 4} | site
    environment = site.pop("environment", {})
    try:
        trial = Trial(lab.Site(folder, **site), random.Random(f"{seed} {function.__name__}"))
    except lab.CannotSetUp as error:
        return "not set up", str(error)
    load = None
    try:
        await trial.site.up(**environment)
        load = asyncio.create_task(trial.load())
        await function(trial)
        trial.demand_no_crash()
        return "held", f"{trial.demands} demands"
    except Broken as breach:
        return "BROKEN", f"{breach}\n       after: {'; '.join(trial.faults) or 'no fault'}"
    except lab.CannotSetUp as error:
        return "not set up", f"{error}\n       after: {'; '.join(trial.faults) or 'no fault'}"
    except Exception:
        return "not set up", traceback.format_exc()
    finally:
        if load:
            load.cancel()
        await trial.site.kill()


async def main(folder):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)  # for a crowd of clients
    verdicts = {}
    for name, (promises, function, site) in TRIALS.items():
        if not flags.names or {name, *promises.split()} & set(flags.names):
            verdict, text = await play(function, site, folder / name, flags.seed)
            verdicts.setdefault(verdict, []).append(promises)
            print(f"{promises:7} {name:48} {verdict}: {text}", flush=True)
    summary = f"seed {flags.seed}: " + "; ".join(f"{verdict} {' '.join(some)}" for verdict, some in verdicts.items())
    if "not set up" in verdicts and "BROKEN" not in verdicts:
        raise lab.CannotSetUp(summary)
    return "BROKEN" in verdicts, summary


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--control", action="store_true", help="leave the fault out, where a trial can")
parser.add_argument("names", nargs="*", help="promises or trials; by default all")
flags = parser.parse_args()
lab.run(main)
