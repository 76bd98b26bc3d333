# DOCK-1: A slow clock at the other gateway ends a sound token, though both gateways were never down together

**State:** fixed

**Found by:** an independent test of the fixes to gateways and tools.

**Showed:** Gateway 1's clock was 400 days behind, and lost another hour at its restart, as with a dead clock battery. A token for 30 days had been `saved` at gateway 0, whose clock was always right. The gateways were restarted one at a time, each while the other ran. Gateway 0 then answered the token with 401, even for a stop. Once gateway 1's clock was set, with both running, both refused it. That breaks C2. It showed in three runs of three, and not if the slow clock kept its distance.

The fix of [DURABLE-1](durable-1.md) caused it: before that, the token worked throughout, in two runs of two. That fix's cost, [DURABLE-4](durable-4.md) and the README admit an early end only if the clock is set while the other gateways are down.

**Cause:** `Credentials::resume_dispute` in src/gateway/accounts/credentials.cpp gives the credential the slow gateway's `earlier_date`, and knows the age after a restart only if the clocks still differ by the recorded `lead_ms`. Gateway 0 knew the age, and saw gateway 1's clock change while its own ran on, but recorded neither. So after its restart `has_expired` counts from the slow date, and no gateway is left to issue the credential again.

**Fix:** Disputes are gone. By [the rule](../credentials-and-clocks.md), a slow clock ends neither a session nor a token.

**Test:** `RandomClocks.NeitherLengthenNorEndASessionOrAToken`, `AClockWithADeadBattery.EndsNoSessionOfTheOtherGateway` and `AClockWithADeadBattery.EndsNoTokenOfTheOtherGateway`.

**Cost:** That of [DURABLE-1](durable-1.md).
