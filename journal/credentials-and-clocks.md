# Sessions and tokens under wrong clocks

**Problem.** A credential's age came from two wall clocks, the issuer's and the reader's. One that was two years behind made
tokens that no other gateway took ([DURABLE-4](bugs/durable-4.md)). One that was a year ahead made sessions that came back
([DURABLE-1](bugs/durable-1.md)).

## What we tried first

| Option | Result |
|---|---|
| Believe the clock that is further on | one clock that is ahead ends every token |
| Revoke once a lifetime has passed since a gateway first found the date ahead (a *sighting*) | slow clocks ended good tokens for good ([MENDED-3](bugs/mended-3.md), [MENDED-4](bugs/mended-4.md)) |
| Add up each run's steady time | it never counts an outage, so a 12-hour session outlives one of 13 hours |
| Count in the array's cycles | those stand still in an outage, leap, and start again |
| Record that the clocks differed at the issue (a *dispute*), and issue the credential again once they agree | in format 13, with sightings. Five cases still failed, and one fix caused [DOCK-1](bugs/dock-1.md) |

Suppose that the clocks were six hours apart at the issue, and agree after both gateways have restarted. One was ahead or the other
behind, and the ledger and the clocks read the same in both cases. So no rule that takes an age from the gateways' dates can be right.

## The rule

**A session has no date.** It ends at a reading of the steady clock of the machine that opened it. That clock is named by the kernel's boot id, and
every message between gateways carries the readings of all such clocks that the sender knows. If no running gateway knows a
session's clock, the session is revoked.

- We first meant to pass on each session's remaining time. Passing on the clocks costs one item for each boot, however many have logged in.
- We first meant to name a clock by the gateway's process. Then every restart of an only gateway, or of `tidal up`, would have logged everybody out.
- A reading is too low by its time in transit. To add the round trip would be safer for one hop, but each exchange would then add another.
  So the highest plain reading counts, and one that waited through a pause is ignored.

**A token has the date that its maker names.** It has full rights while every clock in reach is before that date, and none once all are past it.
In between it may only restrain. So it may if every clock is over an hour before its making.

- `days` still works, counted from the earliest clock. If the clocks are over an hour apart it gets 503. Counting from the earliest then would let a dead
  clock battery make tokens that are already over, and any other choice could lengthen one.
- The plan was to revoke a token as soon as all clocks agree that it has expired. But one bad time source would then destroy every token, and the
  system test `credentials_expire` demands that they come back. So a token is revoked only when the clocks pass its date without a step, or a gateway has held it for its whole length.

Old entries keep their dates. A token that a sighting had ended is revoked, and so is a session with a dispute.

**Cost.** After a power cut of every gateway's machine, everybody logs in again. One clock that is past a token's date restricts that token at every gateway.
If every clock is wrong alike, tokens follow them.

## Tests

`RandomClocks.NeitherLengthenNorEndASessionOrAToken` steps clocks, restarts, reboots and blacks out one to three gateways, and compares each answer with the true time.

| Test that changed | How |
|---|---|
| The five disabled cases of `AWrongWallClock` and `AClockWithADeadBattery` | They are enabled. All of those suites' tests keep their demands. Their tokens now name a date, as `tidal token add` does, and `RandomClocks` covers `days`. Their restarts are of processes, and `RandomClocks` and `Lifetimes` add reboots. |
| `credentials_expire` in tests/system/access.py | It ended a session by moving the wall clock. Now that must not end it, and the stream's end is shown with a copy of a real session's entry that has only seconds left. |
| The planted bugs `a-date-ahead-is-believed`, `outvoted-clock-revives-a-session` and `restart-ends-a-dispute` | They went with sightings and disputes. Their tests remain, and new ones are planted in `lifetime.cpp`. |
