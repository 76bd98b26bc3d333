# SIM-14: "Saved, from cycle 447" of a setpoint that was out of force in between

**State:** fixed

**Found by:** the audit.

**Showed:** A retry was told a start cycle from before two cold starts, of which the first had
dropped the revision.

**Cause:** A generation can run without reaching any disk, so the next cannot know of it.

**Fix:** A replica names no start that lies before its last cold start. The outcome is then unknown.

**Test:** `RequestConditions.NoStartIsPromisedThatLiesBeforeTheLastColdStart`.

**Cost:** A retry just after a cold start is `unknown` where it was `saved`.

**Attacked:** All hosts killed 40 times, 0.23 s apart, with slow disks that lost what was unsynced,
under 200 setpoints a second. Every promise held in 8 seeds.
