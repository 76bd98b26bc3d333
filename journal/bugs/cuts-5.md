# CUTS-5: Under a library that is slow to start, a hand-back fails and blames a sound host's link

**State:** open, not reached

**Found by:** an independent test of power cuts and faults during the operator's procedures.

**Showed:** The library took 6 s to start, of the 10 s that docs/discon.md allows. After a takeover the host returned, and `tidal wait` exited with 0. `hand-back` exited with 1: "its unit cannot reach host 0; start that host, or fix its link". That breaks G3 and D3, and showed in both runs. Under such a library `tidal upgrade` also stopped once, with replicas "still on a spare".

**Cause:** A replica starts its library only once its move has begun. `goals_of_plan` in src/gateway/link/reconfigurer.cpp gives a move no `start_up`, as `goals_for_law` gives a switch, so it is given up after 300 cycles. `move_patience` in src/client/client.cpp gives an undrain 4 s.

**Fix:** None yet.

**Test:** `tests/open_bugs/moves/a_slowly_starting_library_fails_a_hand_back.py`.
