# LOOP-3: Waves that outrun the pitch take a farm over its export limit

**State:** fixed

**Found by:** a sweep of sound devices in virtual time.

**Showed:** With a swell of 20% and turbulence of 10%, the 10 s mean of a turbine was up to 5.3 kW over its limit, and 21 kW with the slowest loop allowed. With waves of 30% every 6 s, a farm of eight was up to 17% over its export limit. X1 allows 0.5%.

**Cause:** When the flow rises faster than the blades can turn, only more load prevents an overspeed, so the law gives more than its cap. The allocator left no room for that.

**Fix:** The generator helps later, from 108% to 113% of rated speed in place of 104%. The allocator measures what such moments add to the 10 s mean, and aims lower by a quarter more than the worst of the last minutes. [The design](../export-headroom.md).

**Test:** `ExportControl.StaysUnderItsLimitInWavesThatOutrunThePitch`.

**Cost:** In such a sea the farm is well over 2% under its limit. No room is left for a wave far worse than any before it, nor by the shares that hold with no gateway, nor under a turbine's own power limit.
