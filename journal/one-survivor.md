# What a new run may rest on

Five bugs came from a new run that knew too little of the last one. Unless a figure is given, the options were weighed by reading, and not run.

## One survivor

After 256 cycles without a pair the turbine ends its run, and the next base took two members. So one dead host and another's reboot needed an engineer ([UNIT-4](bugs/unit-4.md)).

| Option | Why not |
|---|---|
| Keep the run while a member follows it | This was the plan. But a joiner needs a confirmed checkpoint and every entry since, which no ring can keep. With an unconfirmed one, an error could spread. |
| Pause the log | Every sample would then need a form without an entry, which the last release cannot read. |
| Let a member go on alone if it saw the run's last sample | A pause of one cycle at that moment would bring the bug back. |
| **The turbine names its last pair** | Chosen. A member that has stepped so far has all that was confirmed. Two replicas still vote for the base, so two still know the run's number. |

## Orders and deputies

A deputy may be alone with the entry that holds an order ([LISTED-12](bugs/listed-12.md)).

| Option | Why not |
|---|---|
| Refuse a lone vote with a new revision | `no-replica-to-spare` then leaves 31 cycles per million unserved, and must leave none. |
| Start an order once a pair has confirmed it | Its start would depend on a poll that a restart of the turbine can lose. |
| Keep the notes of three entries in the state | A base must fit one frame. |
| **Give the revision at once, and let the law go by the old orders for the horizon** | Chosen. Receipts, conflicts and disks work as before, and the state keeps at most three earlier sets of orders. |

## Empty disks

Four empty disks tell neither the site's format ([FORMAT-1](bugs/format-1.md)) nor the cycles that were used ([LISTED-13](bugs/listed-13.md)).

| Option | Why not |
|---|---|
| Start in the oldest format, and have gateways raise a new site | A gateway with an empty disk would take any site for new. |
| Lower the format in the confirmation | By then the turbine has saved the newer one. |
| Take the cycles from UTC | Leaps put cycles ahead of any clock, and a claim has 40 bits for one. |
| **Ask the gateways first** | Chosen. The turbine cannot run without them anyway. |

An old disk of the turbine is harder to notice ([UNIT-2](bugs/unit-2.md)). To leap after each of its restarts puts units an hour apart in a plain reboot.
So the turbine names the run that wrote its disk last. Such a leap is by whole hours, since units that leapt to one cycle at different moments would be out of step.
