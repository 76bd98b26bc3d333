# LISTED-1: A wrong clock let a turbine run on a parameter that a saved order had replaced

**State:** fixed

**Found by:** a search over random histories, in 1 of 1.6 million.

**Showed:** A parameter was set in a hold that no gateway recorded, and the disks were copied. Older disks were released at a gateway an hour behind, and it was set again. With the copy back and confirmed, the turbine ran on the first value.

**Cause:** The witness ordered two histories by marks that came from the gateways' clocks.

**Fix:** No rule of the witness reads a clock. Unless descent shows which value is the later, the turbine stays held until an engineer chooses. [The design](../witness-without-guesses.md).

**Test:** `AWitness.AsksAboutAParameterThatASlowClockMakesTheEarlier`, `RandomHistories.LoseNoWitnessedOrderAndHoldNoSoundUnit`.

**Cost:** One more command after two histories with different values.
