# LISTED-68: The documents disagree with each other

**State:** open, tried

**Found by:** a review of the project's own record ([docs/shift.md](../../docs/shift.md), [docs/api.md](../../docs/api.md), [docs/records.md](../../docs/records.md), [CHANGELOG.md](../../CHANGELOG.md)). It is confirmed in the code.

**Showed:** `saved` is "on three disks", or on two and a gateway's. A gateway "never brings a removed lock back", but see [HOLD-4](hold-4.md). Records outlast a hung disk for 5 s, or for 40. That breaks T8.

**Cause:** Each was changed in one place only.

**Fix:** In part. The shift's page has the API's meaning of `saved`. Records outlast a hung disk for some 40 s. The changelog says that no gateway brings a lock back by itself, and on which condition cycles do not go back. The README says that a stop may ride through. spec/turbine-wire.md says that the overspeed trip with a sensor of its own is, under `tidal-turbine`, the device's switch. What remains:

- P3 applies a request at most once, but a keyed stop may apply twice ([LISTED-8](listed-8.md)).
- The brief wants one agreed leader's command, two missed cycles at most, clocks fit for 1 ms slots, and silence from any unsure node. Tidal obeys any two replicas, allows two in a row, bounds clocks at 4 ms, and lets an unsynchronized turbine sample.

**Test:** No program judges wording, but `tests/open_bugs/scenarios/clocks-part-on-a-slow-network.toml` shows clocks that the brief would not allow.

**Cost:** none
