# ROSCO-1, LISTED-39: With 400 turbines under ROSCO, one 32-core machine breaks P4 and P7

**State:** open, tried

**Found by:** [drills](../earlier-figures.md#rosco).

**Showed:** In three drills with faults, 20, 56 and 0 cycles per million went unserved, with 3, 5 and 0 stops. None latched, and the third run held every promise. With 200 turbines no cycle was missed.

**Cause:** ROSCO takes 1.5 to 1.7 times the shipped law's CPU, which keeps the lanes' twenty cores about three quarters busy. One that slows down is then full, and its lanes shed their highest turbines.

**Fix:** In part. A lane can leave a full core for a housekeeping core, and joiners catch up below the serving replicas. [Before those](../busy-or-stalled.md#all-together), and while every call had a timer, 3,561 to 51,428 went unserved, and 3 to 24 turbines latched. Every call has a timer again, and 400 turbines now stop even without faults ([TOLL-1](toll-1.md)). The drill has not been run since [STRESS-5](stress-5.md) and [SHED-1](shed-1.md) were fixed. What remains is a lack of CPU: an array that does not fit sheds its highest turbines, as P21 says, and only a faster library call or more cores would end that. [Larger groups](../one-host-for-a-group.md) have such a call, but this case has groups of one.

**Test:** `bench/scenarios/rosco-faults.toml`, as a drill. It needs 32 cores, so CI does not run it.

**Cost:** none
