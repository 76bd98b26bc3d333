# SHORE-2: The check passes a pitch demand whose words are swapped

**State:** fixed

**Found by:** an independent test with controllers and PLCs as others write them.

**Showed:** The check objected to a float input, and suggested `word_order` at that signal's line. With that added it found no problem, though the float pitch demand of 90 read back as 2.4e-41. Every stop's 90° would have reached the PLC as 0°.

**Cause:** `Commissioning::report_outputs` tested outputs only for their range, and the advice mended one signal alone.

**Fix:** Outputs get the same tests and hints as inputs, and a hint names `[modbus]` as the place for the key. An output that holds 0 reads the same in either order, so the check objects if it takes the common order while another signal has its own.

**Test:** `Check.FindsAnOutputWhoseWordsAreSwappedOrMayBe`.

**Cost:** A device with mixed word orders must state one for each 32-bit output that holds 0. If no 32-bit signal holds anything but 0, the check cannot see the order.
