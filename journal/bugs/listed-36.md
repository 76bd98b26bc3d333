# LISTED-36: On three servers with one dead, 400 turbines lose many of their cycles

**State:** open, tried

**Found by:** a review of the project's own record ([separate-servers](../separate-servers.md)). It rests on that record, and has not been reproduced since.

**Showed:** They lost up to 99%, and by the median three times what the bare skeleton lost. With 600, one host's replicas stayed out with no fault. That breaks P4 and B4.

**Cause:** In part, the second copies for a unit that is down to two replicas. They raise a host's datagrams by 70%, or by 35% with stations. On hosts of one core, 190 turbines missed no cycle until a host died, and then 4,067 in 3 s. What the VMs' tunnels added is not traced.

**Fix:** None. To send no copies from a wake that is late gained nothing that the runs could show, and was taken out ([stalls-and-shedding](../stalls-and-shedding.md)). Without any copies, one lost frame costs a cycle while a host is dead. To try: let a replica tell its turbine that its lane is busy, which needs a field in the vote.

**Test:** `tests/open_bugs/stress/a_dead_host_overloads_the_others.py`. bench/machines has the original, which needs three servers.

**Cost:** none
