# OFFICE-1: With a dead flow meter, the report books lost energy by the last good flow

**State:** fixed

**Found by:** an independent test of the clients and the operator's tools, against a mock PLC.

**Showed:** A real turbine's flow meter went out of range at 2.4 m/s, which stopped it. The water then fell to 0.3 m/s, below cut-in. The report went on booking 500 kW as lost to a fault, which is 12 MWh for each day until the repair. docs/energy.md takes the potential from the measured flow (E3), and the gateway itself lists that reading as `out_of_range`. It showed in 3 runs of 3, and nothing was booked after a stop with a sound meter. By the same code a dead PLC does this too, and a meter that fails at slack water hides the whole loss. No fix caused it: 3bddfc9d does the same, and that of [ANSWERS-2](answers-2.md) left the energy records out.

**Cause:** `EnergyReader::read` in src/gateway/energy/accounting.cpp computes the potential from `sample.sensors.flow_mm_s`, which keeps the last good flow, and not from `turbine.reading(standard_input::flow)`.

**Fix:** While the flow's reading is bad, no loss is booked. That time is kept in a new column, and reports give it as `unknown_loss_s`. If it is all of the observed time, the losses are null.

**Test:** `OneReading.BooksNoLossByAFlowThatIsNotMeasured` and `EnergyOnDisk.LossesWithoutAMeasuredFlowAreUnknownAtEveryGateway`.

**Cost:** The CSV has one more column, at its end. A gateway of 3bddfc9d goes on booking by the last good flow, and its rows can fill the others' gaps.
