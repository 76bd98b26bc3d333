#!/usr/bin/env python3
"""A script writes sound logbook entries until the gateway says to try again in ten seconds (429). That is a refusal, so the exit status
must be 1, and not 2 for bad input. With --control it writes only three."""
import sys

from rig import Array, main


def case():
    with Array() as array:
        for number in range(3 if "--control" in sys.argv else 100):
            done = array.tidal("logbook", "add", f"Inspected turbine {number}")
            if done.returncode:
                break
    return done.returncode == 2, f"entry {number + 1} exits with {done.returncode}: {done.stderr.strip()}"


main(case)
