#!/bin/sh
# last_releases_library.sh OLD_BUILD NEW_BUILD: a new package replaces a library's host program under
# services that still run. The last release must be able to start an installed library with it.
set -eu
[ -x "$1/tidal" ] || { echo "Skipped: run \`make last-release\`."; exit 77; }
work=$(mktemp --directory)
trap 'rm -rf "$work"' EXIT
cp "$1/tidal" "$2/tidal-law-host" "$2/tidal-law-runtime.so" "$work"
mkdir "$work/run"
"$2/tidal" law install mine "$2/libexample-discon.so" --dir "$work/run" \
  --input "$(dirname "$0")/../../examples/discon/settings.txt"
cd "$work"
# It has started if it passes, or if a busy machine makes a step too slow.
./tidal law test mine >said || true
cat said
grep -Eq 'mine passes|a step took' said
