"""An audit has a long gap, no stall of any core, and 5% of steal time. Its judge must not put that
gap down to the machine. The control has no steal time.
"""

from _site import run_case
from judge import verdict


def case(control: bool) -> tuple[bool, str]:
    findings = [("service", "turbine 0: missed 3 cycles")]
    record = {"steal_percent": 0 if control else 5, "stalls": {}}
    is_excused = verdict.failed_by_starvation(findings, record)
    return is_excused, "the gap is excused" if is_excused else "the gap is a finding"


run_case(case)
