"""The judge is given a forged record: in a calm cycle the leader alone has decided, and the others
have only computed the state. The judge must object (P1).

--control: the others have not computed it either.
"""

import sys

from _site import CONTROL
from judge.control import majority_behind_each
from judge_test import sound_turbine

turbine = sound_turbine()
of_followers = [row for row in turbine.hashes if row.cycle == 100 and row.replica != 0]
turbine.hashes = [row for row in turbine.hashes if row not in of_followers]
turbine.unconfirmed = [] if CONTROL else of_followers
if not any(majority_behind_each(turbine)):
    print("BUG: the judge passes a command that no follower is known to have voted for")
    sys.exit(1)
print("OK: the judge objects")
