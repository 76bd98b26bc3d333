#!/bin/bash
# An engineer drains host 0 for work on it, and upgrades meanwhile. Then she drains host 1, and each
# host whose drain exited with 0 is stopped. The control leaves the upgrade out.
install_site --turbines 2 --hosts 192.0.2.{1..3} --plants 192.0.2.5 --gateways 192.0.2.5
t drain 0 || unset_up drain
[[ $control ]] || play upgrade.yml -e package=/srv/newer.deb
t hosts
t drain 1 && ssh 192.0.2.2 sudo systemctl stop tidal-host@1
ssh 192.0.2.1 sudo systemctl stop tidal-host@0
sleep 5; t status
if stopped=$(tidal status --dir site | grep -cE '^ +[0-9]+ +safe stop'); then
  echo "BUG: upgrade.yml ended the drain of host 0, so a second was allowed, and $stopped turbines latched"; exit 1
fi
echo "OK: the drain held"
