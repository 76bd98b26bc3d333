# WRACK-2: With deputies, a keyed order applied twice once the gateways had lost their disks

**State:** fixed

**Found by:** an independent test, in one of 100 random scenarios with whole gateways. It was then shown on real processes.

**Showed:** At a site with `horizon_cycles = 3`, a keyed limit of 400 kW was saved, and then one of 100 kW. Both gateways lost their disks. The repeat of the first
was saved again, and raised the limit. Without deputies it was answered `key_unchecked`, as it should be. The faulty line is in 2826b930 too.

**Cause:** A replica dated the last use of a key by the order's start, which a horizon puts in the future. It takes a use from the future for a sign that the cycles have
gone back, so it forgot each use at once, with all earlier ones. No gateway could then tell that it had lost a claim.

**Fix:** A use is dated by the cycle that decided it.

**Test:** `RequestConditions.TheLastUseOfAKeyIsKnownThoughDeputiesPutOffItsStart`. The steps above also hold on real processes now.

**Cost:** none
