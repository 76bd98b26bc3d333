#!/bin/bash
# A plant's service and a spare's are stopped on purpose. rotate-keys.yml "restarts nothing".
# The control leaves the two machines out with --limit.
install_site --turbines 2 --hosts 192.0.2.{1..3} --spares 192.0.2.4 --plants 192.0.2.5 --gateways 192.0.2.3
ssh 192.0.2.4 sudo systemctl disable --now tidal-host@3 && ssh 192.0.2.5 sudo systemctl disable --now tidal-plant@0 || unset_up stop
play rotate-keys.yml ${control:+--limit '!192.0.2.4:!192.0.2.5'} || unset_up "the playbook failed"
sleep 5; t status
states=$(ssh 192.0.2.4 systemctl is-active tidal-host@3; ssh 192.0.2.5 systemctl is-active tidal-plant@0)
if grep -qx active <<<"$states"; then
  echo "BUG: spare and plant are" $states "again, and $(tidal status --dir site | grep -cE '^ +[0-9]+ +(generating|starting)') turbines run"; exit 1
fi
echo "OK: both services stay stopped"
