# CI-1: A drill says that a restart undid a stop that came after it

**State:** fixed

**Found by:** CI on a busy machine, in the audit.

**Showed:** Once, on a busy machine: "the safe stop of cycle 748 was undone by a restart that was sent before it". The restart was answered after 460 ms.

**Cause:** A false alarm, by reading; that run's records are gone. A gateway lets a restart name only a stop that it knew of before its kernel received the order, so this order arrived after the stop. But the drill dated it before calling its client, which may first have to ask a gateway for the cycle, and to connect.

**Fix:** The drill dates a start or restart when its client has written it to the gateway's socket, which is what P3 goes by. If a second attempt was made, it keeps the earlier date. The checker's rule is unchanged.

**Test:** `DrillOperators.DateAStartWhenItIsWrittenAndAStopWhenItIsAskedFor`.

**Cost:** none
