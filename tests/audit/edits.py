"""What one turbine's editors and watchers were told, against the revisions that it went through."""

from itertools import pairwise

from ledger import STALE_CYCLES, may_have_been_dropped, possible_values, saved_requests
from promises import SLACK

REPORT_CYCLES = 10


def no_silent_overwrite(turbine):
    saved = saved_requests(turbine)
    for other, one in pairwise(one for one in saved if "power_limit_w" in one.request.change):
        if (seen := one.request.seen) is not None and seen < other.revision:
            yield f"revision {one.revision} saw {seen}, yet overwrote {other.revision}"


def claims_are_true(turbine):
    """Parameters shown, the values said to have been replaced, and those said to be in the way."""
    values = possible_values(turbine)
    for claim in turbine.claims:
        allowed = values[min(claim.revision, len(values) - 1)]
        for name in (name for name in allowed if name in claim.values):
            value = claim.values[name]
            if not (value in allowed[name] or may_have_been_dropped(turbine, name, value, claim)):
                yield f"{claim.source} has {name} {value} at {claim.revision}, not {allowed[name]}"


def old_data_is_marked(turbine):
    for sent, got, row, *_ in turbine.readings:
        when = f"near cycle {got:.0f}"
        if "power_w" in row and (row["age_ms"] > STALE_CYCLES * 10 or not row.get("good", True)):
            yield f"shows measurements that are {row['age_ms']} ms old {when}: {row}"
        if "sampled" in row and row["sampled"] < sent - row["age_ms"] / 10 - REPORT_CYCLES - SLACK:
            yield f"Modbus gives cycle {row['sampled']} an age of {row['age_ms']} ms {when}"
