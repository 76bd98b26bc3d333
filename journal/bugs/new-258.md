# NEW-258: On a real Ethernet, one host that loses power stops its turbines

**State:** fixed

**Found by:** a tester of the core.

**Showed:** With each machine on a port of a bridge, one host was switched off. Its turbine latched a stop 35 to 44 s later, 3 runs of 3. With a zone off,
every turbine did, and 27 of 169 stops through a gateway ended `unknown`. That breaks P4 and P12, with one ordinary fault.

**Cause:** Once a dead machine's hardware address is forgotten, the kernel keeps frames for it for 3 s at a time, and charges them to the sender's
socket. That filled a node's only socket, which then sent nothing to anybody. Every earlier test killed processes or dropped packets, so ARP was still answered.

**Fix:** A node whose socket is full sends from a second one, and replaces that when it too is full. The example turbine, whose send would have blocked, does likewise.

**Test:** `UdpSocket.StillReachesTheLivingWhileItSendsToMachinesThatAnswerNoArp`, `example_turbine.SendsWhileItsSocketIsFull`, and two scripts in
`tests/bugs/cases.tsv`. In those no turbine now misses a cycle, and 377 of 377 stops are saved.

**Cost:** None until a buffer is full. Then a send takes two system calls, and the frame comes from another port. A firewall must go by the destination port, as is documented.
