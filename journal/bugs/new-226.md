# NEW-226: `tidal check` misdates a command that a paused turbine reads after its oscillator went wrong

**State:** fixed

**Found by:** a campaign of fresh seeds.

**Showed:** Seed 1882815525306291 broke P5. The trace shows that the leader was synchronized 41 µs before it sent that command.

**Cause:** The turbine's date for a command was distrusted only if its oscillator was faulty in the command's own cycle.

**Fix:** So it is if the fault comes at any time before the command is read. The leader's step then dates it.

**Test:** `NoFalseAlarm.ForACommandThatIsReadAfterTheOscillatorWentWrong`.

**Cost:** none
