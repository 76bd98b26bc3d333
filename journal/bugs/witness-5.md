# WITNESS-5: A later export order drops the saved ramp

**State:** fixed

**Found by:** an independent test of the gateways' orders and holds, on real processes.

**Showed:** With the gateways cut apart, one saved a ramp of 5 kW/s. The other then took a higher limit without a ramp. The farm rose at 67 kW/s, and both kept that rate afterwards.

**Cause:** An order copied the rate from its gateway's last order, even when the units showed a later one.

**Fix:** A gateway that lacks an order refuses a raise that names no ramp. It takes a lower limit, and stores no rate with it. Such an order has the last rate named before it, so it gets the right one when the ledger catches up. A backup writes that rate out. The console no longer fills in the rate of a gateway that shows `unknown`.

That alone kept the rate but not the ramp's place, which [DEADLINE-2](deadline-2.md) mends. It also caused [DEADLINE-3](deadline-3.md).

**Test:** `AGatewayThatMissedARamp.*`.

**Cost:** Such a raise gets a 409. Until the link heals, a lower limit falls at the last rate that its gateway knows, and halts a rise, since no unit stores the rate.
