#!/usr/bin/env python3
"""`tidal law list --build --json` must print JSON."""
from array_common import *


def test(array):
    done = array.tidal("law", "list", "--build", "--json", must=True, with_dir=False)
    try:
        json.loads(done.stdout)
    except ValueError:
        return True, f"it prints {done.stdout[:60]!r}"
    return False, "it prints JSON"


main(test)
