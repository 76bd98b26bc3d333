# One harness

## The problem

At 793f886a eleven programs launched a site, two test mechanisms cut its power, and two outside judges lived in two folders.
One of those, `tests/promises`, was not in CI. `tests/bugs` had 21,500 lines, of which CI ran only the open bugs' scripts, with
verdicts that could not fail it. Each change of an interface had to be made in all of them, and the core was about to be rebuilt.

## The scripts of bugs

A script compared each fixed bug that had a script with the GoogleTest cases and test titles in the tree. It found a test for
all but 38, and those were read: 36 name a Python, console or deployment test, or a shortened name. That leaves two.

| Bug | Its only test | Now |
|---|---|---|
| NEW-256 | packaged a site's own law | `tests/system/package_test.py` |
| DOCS-18 | looked for the words of one run in the README | none: it would pin a diary to the manual |

NEW-43 and NOISE-3 are in `tests/system/open_bugs_test.py`. The rest is `git show 793f886a:tests/bugs/README.md`.

## Where the promise check went

Every check, forgery and trial has kept its name, but for the two that the last table gives.

| In `tests/promises` | In `tests/system` | Changed |
|---|---|---|
| `judge.py`, 47 checks | `judge/promises.py` | one check added, of P9 |
| `forgeries.py` | `judge/promise_forgeries.py` | one forgery added |
| `history.py`, `description.py` | `judge/timeline.py`, `judge/description.py` | reads the launcher's names of nodes |
| `audit.py` | `promises_test.py` | the audits' flags: `--out` for `--keep`, `--only judge` for `--judge` |
| `trials.py` | `trials_test.py` | runs trials side by side |
| `trial.py`, `*_trials.py`, 108 trials | `trials/` | see below |
| `lab.py` | `harness/async_site.py` | now a subclass of the launcher's `Site` |
| `clients.py`, `faults.py`, `frames.py` | `harness/load/mixed.py`, `episodes.py`, `frames.py` | |
| `machine.c`, `machine.py` | `harness/disk.py`, `controls.py`, `syncs/` | see below |
| the stall detector in `faults.py` | `harness/stalls.py` | sleeps 1 ms and not 2, and still counts only spans over 5 ms, so it excuses less |
| `PROMISES.md`, `results.md` | `PROMISES.md`, [promise-check-runs](promise-check-runs.md) | a section of restated promises |
| `console_unlock_client.mjs`, `console_webhook_client.mjs` | gone | only scripts of fixed bugs used them |

The checks that were in `tests/system/judge` are where they were.

**Power cuts.** One mechanism logged what each write replaced, from a preloaded library, and relinked the controller by editing
ninja's command. The other keeps a copy of what each sync made durable. The second stays: it sees every way of writing, and has a
test that takes syncs out. It gained slow syncs and shifted clocks, and now copies a file as its sync begins, not as it ends. A cut always
loses unsynced names, which the first did only when it tore. It cannot keep exactly the older half of a file's unsynced writes; where
the first drew that, it tears them.

**Deployment.** The promise check ran its machines in the engineer's folder, so a machine had a new config before it was told.
Now it gets one only when it is deployed, as in the manual.

| Trial or step | Change | Why |
|---|---|---|
| every trial | once the plant has lost power, an operator restarts `unproven` turbines within 50 ms, but for those that the trial latched | they used to start by themselves. Left latched, they would make every demand that a turbine stays stopped empty |
| every trial, and the audit | an engineer confirms a unit that is `behind`. It is a breach if that unit lost at most one disk | gateways no longer restore |
| the audit | after lost disks, the export limit is ordered again if it is `unknown` and turbines wait for it | the manual says so |
| every unlock | sends `known_stops` | needed |
| `a_late_restoration_undoes_no_unlock` | is `a_late_confirmation_undoes_no_unlock`: the same cuts, with engineers' orders | gateways no longer restore |
| `a_restore_of_six_locks_lifts_no_seventh` | the restore must name the holder whose lock has no room, and an engineer takes it once there is room | no gateway does so by itself |
| `disks_from_before_a_total_loss_lift_no_lock` | asks both gateways and not one. While the unit is blocked the lock may be in `last_known_locks`, and be unknown at a gateway whose own disk went back | gateways exchange nothing about locks |
| `the_previous_release_and_this_one_keep_what_the_other_saved` | is `a_planned_stop_keeps_what_the_previous_release_saved` | format 12 does not roll |
| `records_stay_under_their_cap_and_a_loss_is_alarmed` | runs until the first file is gone | its proof that the cap was reached looked for a name that no file has. Mended, it showed that the 75 s did not reach the cap |
| `a_site_starts_by_itself_after_a_power_cut_only_with_warning` | new | P6 |

## One load

There were two. The scripted audits' clients were threads in several processes, and the random audit's shared one asyncio loop with
its faults. Each had its own HTTP and Modbus writes, Zipf draw, arrivals and shutdown. Moving the first to asyncio would have rewritten
the clients of four audits and three benchmarks, and was not tried. The second became one more kind of `ClientProcess`, with the same
actions, rates and chances, in `harness/load`. It no longer stands still while a fault runs `nft` or copies a disk.

These are seeds 1 to 3 of `promises_test.py --mix all --turbines 8 --hosts 4 --seconds 25`, on four cores that other sites shared. Every run passed.

| Load | Calls a second | Stalls in a run |
|---|---|---|
| under asyncio | 172, 161, 158 | 3,400 to 4,200 |
| threads, ported line by line | 138 over the three | 4,700 to 5,600 |
| threads that catch up on late arrivals, as the other kinds did | 225, 248, 214 | 200 to 1,200 |

The stalls differ too much for the rates to be compared. But they showed that the old load slept from one arrival to the next, so a
busy machine got less of it. Of the 51 checks, 46 judged something in the first row's runs, and 47 in the last's.

## What is still twofold

There are two fault injectors, and two ways to read a record. The scripted audits' checks date everything by cycles. The random
audit's use the machine's clock, because it destroys disks until cycles repeat. One record would mean rewriting the checks of one
side, with nothing but their forgeries to show that none had become weaker. That was not tried. The trials' steps still call through
`AsyncSite`, and so do the few lines that keep their other turbines busy.

## CI

The four scripted audits and the three tests of the example turbine had the machine to themselves, for about five minutes. Their sizes do not
depend on it, so they now take lanes. `faults_test.py` takes three turbines a core and not two, so that it keeps its 24 there. Drills are sized by the
machine, and the rehearsal divides its cores, so those still run alone.

The short audit runs without `--forge`. A forgery is tried at some eight places of the record, and a short run may have no judged instance at any of them: that
of C2 was missed so once, and now aims at tokens whose making was saved.

Each passed on four cores of a busy machine, at 793f886a. One earlier run of `faults_test.py` shared those cores with four other sites, and failed:
its gateways did not catch up in 8 s, and the trail then lacked 4,402 entries. That was not traced.
