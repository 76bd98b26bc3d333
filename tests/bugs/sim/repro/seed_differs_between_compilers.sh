#!/bin/bash
# T3: a campaign's seed draws the same scenarios with g++ and with clang++.
# It needs a second `tidal` that clang++ has built: build-sanitized/tidal, or the one that CLANG_TIDAL names.
other=${CLANG_TIDAL:-build-sanitized/tidal}
[[ -x $other ]] || { echo "could not set up: needs $other"; exit 2; }
seeds="30101 30176 30185 30192"
[[ $1 == --control ]] && seeds="30102 30103 30104 30105" # none of these kills the plant after old disks
folder=$(mktemp -d)
trap 'rm -r "$folder"' EXIT
for seed in $seeds; do
  build/tidal campaign --seeds "$seed" --keep "$folder/g++" &>/dev/null || exit 2
  "$other" campaign --seeds "$seed" --keep "$folder/clang++" &>/dev/null || exit 2
done
diff -r "$folder/g++" "$folder/clang++"
