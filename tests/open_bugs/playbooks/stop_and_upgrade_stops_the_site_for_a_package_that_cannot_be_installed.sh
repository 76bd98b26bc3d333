#!/bin/bash
# stop-and-upgrade.yml is given a package whose version sorts below the installed one. It must refuse
# before it stops anything, or install it. The control gives it a higher version.
install_site --turbines 2 --hosts 192.0.2.{1..3} --plants 192.0.2.5 --gateways 192.0.2.5
play stop-and-upgrade.yml -e package=/srv/newer.deb || unset_up "the first upgrade"
[[ $control ]] || play stop-and-upgrade.yml -e package=/srv/tidal.deb
sleep 5
if ! t status; then echo "BUG: the playbook stopped every machine, could not install, and left the site down"; exit 1; fi
echo "OK: the site runs"
