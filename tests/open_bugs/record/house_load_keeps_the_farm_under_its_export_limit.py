"""With a declared signal, simulated turbines measure as a PLC does, with 2 kW of house load. Under
an export limit of 5% of rated, the mean must still be at most 2% under it. With --control no signal
is declared."""
import asyncio

from _site import CONTROL, CannotSetUp, run, saved

LIMIT_W = 100_000
SIGNAL = '\n[[input]]\nname = "gear_oil"\nunit = "degC"\nmin = -5\nmax = 120\n'


async def case(site):
    await saved(site, 0, "/export-limit", {"limit_w": LIMIT_W})
    await asyncio.sleep(42)
    status, rows = await site.get(0, "/export-limit"), await site.rows()
    if status["silent"] or any(row["state"] != "generating" for row in rows):
        raise CannotSetUp("not all turbines generate")
    return (
        status["mean_w"] < 0.98 * LIMIT_W,
        f"under a limit of {LIMIT_W} W the 10 s mean is {status['mean_w']} W; "
        f"the turbines give {[row['power_w'] for row in rows]}",
    )


run(case, turbines=4, edit=None if CONTROL else lambda config: config + SIGNAL)
