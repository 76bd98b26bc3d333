#!/bin/bash
# T3: a drill "clears an earlier drill's or simulation's files out of --out, and deletes nothing else".
# A simulation makes no folder `data`, so the one here is the user's.
folder=$(mktemp -d)
trap 'rm -r "$folder"' EXIT
printf 'name = "short"\nseed = 1\nduration_s = 1\narray = { turbines = 2, hosts = 3 }\n' >"$folder/short.toml"
if [[ $1 != --control ]]; then
  build/tidal sim "$folder/short.toml" --out "$folder/out" &>/dev/null && [[ ! -e $folder/out/data ]] || exit 2
fi
mkdir -p "$folder/out/data"
echo "a year of measurements" >"$folder/out/data/flow.csv"
build/tidal drill "$folder/short.toml" --out "$folder/out" 2>&1 | tail -n 1
[[ -e $folder/out/data/flow.csv ]] || { echo "data/flow.csv is gone"; exit 1; }
