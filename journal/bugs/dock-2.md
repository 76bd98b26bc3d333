# DOCK-2: A gateway that has heard no host since its start gives up the last copy of a lock

**State:** open, not reached

**Found by:** an independent test of the fixes to gateways and tools.

**Showed:** A turbine was locked, and its plant and hosts came back on disks from before that. Both gateways objected. The site was shut down, and only the gateways were started. Their disks were replaced in turn by the three steps of docs/security.md: each was `current` and `in_touch`, and exited with 0. When the hosts returned, the status again said that both gateways objected. `tidal confirm-locks --all` exited with 0, the turbine generated, and `tidal locks` said that no turbine was locked. Nobody had unlocked it. That breaks B12 and P17, and the manual's word that an objecting gateway exits with 1 until the confirmation. It showed in three runs of three. With the disks kept, the lock came back.

No fix caused it. It is what the fix of [QUAY-4](quay-4.md) misses, and shows before that too.

**Cause:** `Api::departure` in src/gateway/server/api.cpp asks `Witness::objects` in src/gateway/link/witness.cpp, which judges by the unit's last report in this run. With no report it is false, so a gateway that cannot tell whether its entry is the last copy exits with 0. A gateway on an empty disk then confirms the unit's kept objection with nothing to take again, and does not say so.

**Fix:** None yet.

**Test:** `tests/open_bugs/stored/a_witness_that_hears_no_host_gives_up_a_lock.py`.
