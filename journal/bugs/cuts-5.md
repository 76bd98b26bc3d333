# CUTS-5: Under a library that is slow to start, a hand-back fails and blames a sound host's link

**State:** fixed

**Found by:** an independent test of power cuts and faults during the operator's procedures.

**Showed:** The library took 6 s to start, of the 10 s that docs/discon.md allows. After a takeover the host returned, and `tidal wait` exited with 0. `hand-back` exited with 1: "its unit cannot reach host 0; start that host, or fix its link". That breaks G3 and D3, and showed in both runs. Under such a library `tidal upgrade` also stopped once, with replicas "still on a spare".

**Cause:** A replica starts its library only once its move has begun. `goals_of_plan` in src/gateway/link/reconfigurer.cpp gives a move no `start_up`, as `goals_for_law` gives a switch, so it is given up after 300 cycles. `move_patience` in src/client/client.cpp gives an undrain 4 s.

**Fix:** A move under a library gets the same 10 s for its start-up as a switch. An undrain waits that much longer, and an upgrade waits for the replicas' return until its own timeout.

**Test:** The trial `a_hand_back_waits_as_long_as_a_library_may_take_to_start`.

**Cost:** A hand-back or undrain that cannot succeed takes 10 s longer to say so.
