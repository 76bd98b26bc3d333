#!/bin/bash
# `tidal law remove` takes an unused library from the site's folder. Before the playbook is run, a
# restore switches the turbines back to it. laws.yml must then keep it. The control has no restore.
install_site --turbines 2 --hosts 192.0.2.{1..3} --plants 192.0.2.5 --gateways 192.0.2.5
t law install mine /srv/libexample-discon.so --input /srv/settings.txt && play laws.yml &&
  t law rollout mine --all --untested && t backup tidal.backup &&
  t law rollout pitch_and_brake --all --untested && t law remove mine || unset_up laws
[[ $control ]] || t restore tidal.backup --setpoints
play laws.yml -e remove=mine
t law list
ssh 192.0.2.1 sudo systemctl restart tidal-host@0
if ! t wait 0 --timeout 15s && ! ssh 192.0.2.2 sudo test -e /etc/tidal/laws/mine; then
  echo "BUG: every copy of the law in service is deleted, and a restarted host cannot rejoin"; exit 1
fi
echo "OK: the host rejoins"
