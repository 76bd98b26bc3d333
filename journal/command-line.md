# One way to type things

The command line had grown a command at a time. Reading every `--help` in a row showed this:

- A length of time had seven spellings: `--for-ms`, `--minutes`, `--hours`, `--days`, `--seconds`,
  `--duration` and `--timeout`. `--minutes` meant "for how long" in one command and "how far back"
  in another. `--horizon` was also `--horizon-cycles`, `--search` also `--text`, and `--limit` also
  `--points`.
- `--stop` was an order in `set` and a cycle in `restart`. `--all` in `upgrade` was not about
  turbines.
- A host was an argument in `drain` and a flag in `hand-back`. Only some commands took a list.
- Hints said `tidal restart`, which is not on the path of a build, lacks its turbine, and goes to
  `./run`.

It also hid three faults. `--turbine 010` was turbine 8, because CLI11 reads a leading zero as
octal. `tidal parameters --dir X set ...` ignored X, and gave the order to the default array. `sim
--trace 99` was refused only after the last run's records and report had been cleared away.

## Decisions

**A bare number is refused** by the new flags. A default unit would save two keys, but `--power
0.3`, meant as MW, would then be a valid order for 300 W. `A01..04` is refused for a like reason:
its end could be A04 or number 4, which is A05.

**Completion asks the program at each Tab.** A generated list of words would be stale after an
upgrade, and would need the logic three times, once for each shell. Now each script is some fifteen
lines that know no command. A gateway that does not answer is given two seconds.

**Hints are completed where they are printed**, from the command tree and this run's flags, so that
a gateway's message can have one too. The first plan was to rewrite every page on its way out. That
would have altered a logbook entry or a lock's reason that happened to quote a command.

Left as they are, because installed units and scripts use them: `host --gateway` is a number and not
a URL, and `--hosts` and `--spares` are counts in `plan` and `up` but addresses in `init`.
