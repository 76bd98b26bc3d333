#!/usr/bin/env python3
"""An operator's order is refused for its size (413), and her removal of an account for a bad escape in its path (400). "Every call that
could change something is in it, refused ones and logins included". With --control the same calls are refused for other reasons."""
import json
import sys
import time

from rig import Array, SetupError, main


def case():
    is_control = "--control" in sys.argv
    with Array() as array:
        olga = array.user("olga", "operator")
        order = json.dumps({"turbines": [99 if is_control else 0], "run": False}) + " " * (0 if is_control else 257 * 1024)
        statuses = [array.call("POST", "/setpoints", order, token=olga)[0],
                    array.call("DELETE", "/accounts/demo" + ("" if is_control else "%"), token=olga)[0]]
        if min(statuses) < 400:
            raise SetupError(f"the calls got {statuses}")
        time.sleep(3)
        refused = [one["action"] for one in array.must("GET", "/audit?outcome=refused")["entries"]]
    return len(refused) < 2, f"the calls got {statuses}, and the trail's refusals are {refused}"


main(case)
