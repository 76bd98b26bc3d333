# SITE-3: After a machine is replaced at a new address, spares silently do not take over

**State:** open, not reached

**Showed:** Host 1 is replaced as the manual says, and later host 2 dies. The units that share host 1 stay on two replicas. A
spare that has been replaced shows as idle, and takes no replica.

**Cause:** A node learns an address only from a frame that is sent to it, and nobody sends to a spare first. A reload keeps an
existing link's old address.

**Fix:** None yet.

**Test:** `tests/bugs/site/repro/spare_cannot_reach_replaced_host.py`,
`tests/bugs/site/repro/spare_at_new_address_never_takes_over.py`, as expected failures.

**Cost:** none
