# READ-2: The console's picture of the schedule is illegible with a long cycle

**State:** open, not reached

**Found by:** a screenshot of the Cluster page, with a cycle of 100 ms.

**Showed:** The labels of its 100 slots, and the counts of units by phase, are drawn over each other.

**Cause:** `SchedulePanel` labels every slot, however narrow.

**Fix:** None yet. It should label only every tenth slot of a long cycle, and leave out counts of zero.

**Test:** None yet. It shows only in a picture.

**Cost:** none
