# NEW-72: A shelving applies a second time when a hung gateway wakes

**State:** fixed

**Found by:** a tester of the clients and connectors

**Showed:** `tidal alarms shelve` succeeded through one gateway, and the alarm was unshelved. The other
gateway woke, and shelved it for 24 hours.

**Cause:** The command asked both gateways, and only some routes checked whether a call had waited through a
hang.

**Fix:** The router makes that check for every change whose route does not guard against repeats itself, and
answers 503. The command sends once.

**Test:** `AHeldCall.ThatKeepsNoExpiryIsRefusedBeforeItsRouteSeesIt`.

**Cost:** If a gateway dies while it has a shelving or an acknowledgement, the command says that the outcome
is unknown.

**Attacked:** The bug's own script passed, and on a site with TLS a change that waited in a paused gateway got a 503, on a new and
on a kept connection. The router checks only as it reads a call, so a hang just after that gets past it; this was shown for
accounts (NEW-118), and for a shelving only read.
