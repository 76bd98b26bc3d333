# TOOLS-14: `retire --host` advises a retirement that `retire --turbine` refuses

**State:** fixed

**Found by:** an independent test of the operator's tools.

**Showed:** With two hosts of one unit gone, it said "mend or retire that turbine first". That failed with "the stop is not saved", so the four other turbines stayed on two replicas. That breaks G5 and G20.

**Cause:** `leave_out_silent` in src/client/stage_rollout.cpp needs two replicas that are heard. Otherwise a lock must be saved, though the turbine has latched.

**Fix:** `tidal retire` takes `--host` and `--turbine` together. A turbine needs no lock if its stop is latched and two of its replicas are unheard on hosts that the same stage retires, since only its unit could restart it. The advice now names what applies: that command, the retirement of a silent turbine, or bringing hosts back.

**Test:** The trial `a_turbine_that_has_lost_two_hosts_is_retired_with_them`.

**Cost:** none
