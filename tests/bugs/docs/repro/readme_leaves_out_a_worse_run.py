#!/usr/bin/env python3
"""docs/performance.md has a run of 400 turbines that broke P4 five times. The README must not leave it out."""
import re
from array_common import *


def test(_):
    if "broke P4 five times" not in " ".join(open("docs/performance.md").read().split()):
        raise NotSetUp("docs/performance.md no longer has that run")
    # The list of known issues names this very bug, which is not the same as giving the figure.
    readme = re.sub(r"^## Known issues\n.*?(?=^## )", "", open("README.md").read(), flags=re.S | re.M)
    is_told = any("P4" in item and re.search(r"(?<![\d,])400\b", item) for item in re.split(r"\n(?=[-|#\n])", readme))
    return not is_told, f"the README {'says' if is_told else 'does not say'} that P4 was broken at 400 turbines"


main(test)
