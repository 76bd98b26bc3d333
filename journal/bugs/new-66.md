# NEW-66: OPC UA gives `Locked` as false and Good at a gateway that cannot know

**State:** fixed

**Found by:** a tester of the clients and connectors

**Showed:** In a split, the bridge's gateway heard one replica. A lock was saved on the other side, and
`Locked` stayed false and Good.

**Cause:** One replica's report counted as knowing, however old its state.

**Fix:** `Locked` is Bad while the setpoints are left out, or while a turbine with no known lock awaits its
locks. The frame lists those, and also the locks that only the ledger has, as the status does.

**Test:** `opcua/test/orders.test.js`, `EveryScreen.TellsWhichTurbinesAwaitTheirLocks` and
`MaintenanceLocks.ThatOnlyTheLedgerHasAreInTheStream`.

**Cost:** none

**Attacked:** With the bridge's gateway and one host split from the rest, for each of three hosts, and the bridge kept from the
other gateway, Locked was Bad at every turbine. With the other gateway in reach, a lock that was saved there read true and Good; a
turbine that awaits its locks was not tried.
