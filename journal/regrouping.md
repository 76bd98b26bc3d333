# Giving an existing site groups

## The problem

Releases up to format 13 had a process and a store for each replica, and placed each unit by itself. A group needs its units on the same three
hosts, in the same seats, in one file. On three hosts every store is already on the right machine, but the seats differ: in our fixture of six
turbines, host 0 has seats 1, 2, 0, 0, 2 and 1. A saved assignment lists hosts by seat, on each replica's disk and on the turbine's.

## What a config without the key means

New arrays get the station's size, up to 50. But a config of format 13 with stations has no `turbines_per_controller`, and its stores are of groups of one.
So the parser reads a missing key as 1, and the default is applied where an array is made: by the flags of `tidal init`, `up` and `plan`, and by scenarios.
A config that lacks the key gets the default only from `tidal init` in a folder with no keys, id or stage, or from `tidal up` in a folder with no disks.
Both then write the key.

## Options

| Option | Why it lost or won |
|---|---|
| Convert to format 14, and regroup as a second step | A store of format 14 would not say whether its seats have been renamed. A group of one, at the end of a station, looks the same before and after. |
| Forget every saved assignment, so that the plan's hosts apply | The date of an assignment is what outranks a spare's outdated store. And a spare may be standing in. |
| Keep each unit's seats, and let a controller hold different seats | Every row, key and folder name has the seat. |
| **Rename each unit's seats while its old store is converted** | The format says whether it has been done. Renaming is right for any state, since every disk of the unit gets the same renaming. |

Each machine plans the array twice, with groups of one and with the config's, and so finds each unit's renaming without asking anyone. The old and new
folders may share names, so the old ones first move to `regrouping-N-of-M`. When every new store has been read back, that becomes `before-groups`, and stays.

A witness entry names a turbine and no seat or host, so it needs no change. Keys are derived anew by `tidal init`.

## A move that is under way

We first meant every machine to refuse a store that shows a move. But only some disks of a unit may show it, and a spare may take over in the seconds between
one host's stop and the next. The others would have converted by then, and the site could run under neither release. So the refusals come where all machines
still agree: `tidal init` and every start refuse a stage in progress, and `--check-stop` refuses a replica that is on a spare. A start converts such a store
faithfully, and a test runs a site that was regrouped with a spare standing in.

## What we guessed wrong

- *That a regrouped machine would recognise a peer on the old release.* It has other keys, so it only learns that the peer differs. It now converts nothing while any peer does.
- *That a machine would know its disk.* Format 13 left no marker, and a disk was recognised by the names of its folders, which regrouping changes.
- *That the records could stay.* After a loaded site of 2826b930 was regrouped, `tidal check` reported thousands of decisions on the wrong host, as it took
  the old seats for the new. Records of other groups now move to `earlier-runs`.

## Any other site

It restores a backup into a new site. A backup held no latched stop, so the restore would have left such a turbine ordered to run. No order latches a
turbine, so `--other-site` switches it off. Backups now list those turbines. For an earlier backup we use its active alarms, which miss a stop that is
over 90 days old or was latched in the last second. The command says so. Switching off every turbine would be safe, but `--other-site` has always started them.

## Tests

`make_fixtures.py --three-hosts` ran 2826b930 with locks, a latched stop, a drain to a spare and a hold. `regroup_test.cpp` compares every state before and after.
`ARegroupingThatIsCutOff` starts again from before each write, sync and rename, with and without the files that were not yet synced. It does not reorder renames.
