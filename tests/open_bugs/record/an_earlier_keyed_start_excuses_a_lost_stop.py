"""The judge is given a forged record: a turbine runs after a saved stop. The only start was saved
and answered 20 s before that stop, with a key. The judge must object (O5).

--control: the start has no key.
"""

import sys
from types import SimpleNamespace

from _site import CONTROL
from judge.promises import CHECKS


def order(sent, revision, run, key=None):
    times = dict.fromkeys(["sent", "wrote", "last_wrote"], sent) | {"acked": sent + 0.1}
    kind = {"run": run, "is_start": run, "is_stop": not run, "path": "/setpoints"}
    fate = {"revision": revision, "is_refused": False, "may_repeat": False}
    return SimpleNamespace(**times, **kind, **fate, calls=[{"key": key, "got": sent + 0.1}])


orders = [order(100, 1, True, None if CONTROL else "start-1"), order(120, 2, False)]
reading = {"sent": 130, "got": 130.1}, {"run": True, "revision": 2}
turbine = SimpleNamespace(
    number=0, orders=orders, saved=orders, readings=[reading], is_comparable=lambda *_: True
)
_, check = CHECKS["earlier_orders_undo_no_stop"]
if not any(check(SimpleNamespace(all=[turbine]))):
    sys.exit("BUG: the judge passes a turbine that runs 10 s after its last order, a saved stop")
print("OK: the judge objects")
