# A short manual, and a package that agrees with itself

## The manual

The README and docs/ had 48,000 words. Each mended bug had added a sentence, so rare cases stood before procedures, and
many sentences made sense only to someone who knew the bug. The pages were rewritten, and each fact went to one of four places:

| Kind of fact | Home |
|---|---|
| a procedure, a limit, a format or a reason | the manual |
| a flag, a route, a metric or a config key | `--help`, `spec/openapi.json`, `/metrics`, `deploy/array.toml` |
| the rules of the checker, the drill and the simulator | a README beside their code, 3,400 words |
| a rare case in which the program says what to do, or no user need do anything | dropped; `git show 64f22b2f:docs/api.md` and its neighbours have them |

The console's pictures still showed the three-hop schedule. Taking them needed 32 idle cores, so nobody had. They now come from 60 turbines.

### A second pass

The aim was 22,000 words, half of `793f886a`'s. By `cat README.md docs/*.md | wc -w`, a second pass went from 29,600 to 27,200, of which
about 2,500 are table bars and other marks. Over half of the saving was in promises.md, whose arguments were also in the architecture and in the
headers. What remains is mostly procedures, limits and tables of formats that have no other home in the package, so the aim is missed.
Moving those tables out of docs/ would have met the count, and left a user with as much to read in more places.

## Links in the package

The package had only docs/, so every link to the journal, the sources or the changelog led nowhere. Shipping all that those
links reach would ship the tree, since the journal links to the sources, and there is no public address to link to. So
`deploy/install-docs` adds the four files that an operator needs, and turns other links into file names.
`scripts/check-links` reads both copies with a CommonMark parser. Its first run also found two dead anchors in the journal.

## One version

A package showed four versions: `0.1.0`, its own, and the linker's ids of the controller and the gateway.

| Option | Verdict |
|---|---|
| Compile the commit in | It relinks every program at every commit, and gives a build with a site's own law the same name as one without. `tidal upgrade` goes by that name. |
| Overwrite the linker's id when packaging | A core dump would no longer match the unstripped program. |
| Put the package's hash in a section of its own | Chosen. It changes no frame, and programs in a checkout keep the linker's ids. |

The package's version still has the count of commits before that hash, because apt must sort versions and a report has only four bytes for the name.
An upgrade now restarts the gateways even if only the controller has changed.
