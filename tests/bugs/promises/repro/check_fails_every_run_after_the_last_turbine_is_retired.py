#!/usr/bin/env python3
"""The turbine with the highest number is retired under `tidal up`. The next run in that folder has no fault, so `tidal check` must
pass it. With --control the first turbine is retired instead."""
from lab import IS_CONTROL, run
from local_array import check, end, tidal, up


async def main(folder):
    array = up(folder := folder / "run")
    tidal(folder, "retire", "--turbine", "0" if IS_CONTROL else "3")
    end(array)
    end(up(folder))
    status, report = check(folder)
    return status != 0, f"exit {status}: {report['verdict']}; {report['missing_evidence']}"


run(main)
