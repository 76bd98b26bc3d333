# What the engineer types on a rehearsal's machines: docs/operations.md, with checks in between.
set -euo pipefail
export LC_ALL=C.UTF-8 ANSIBLE_INVENTORY=site/inventory.yml playbooks=/usr/share/tidal/ansible PYTHONPATH=/srv/tests/system
trap 'jobs -p | xargs -r kill' EXIT

step() { printf '\n== %s  %s\n' "$1" "$(tidal status --dir site 2>/dev/null | grep -o '^cycle [0-9]*')"; }
play() { ansible-playbook "$playbooks/$1" "${@:2}" >play.log || { cat play.log; false; }; }
limits() { tidal status --dir site --json | grep -o '"power_limit_w": *[0-9]*'; }
version_is() { [[ $(ansible tidal --one-line -a 'dpkg-query --show tidal' | grep -c "tidal.*$1") == 5 ]]; }
on_plant() { ssh 192.0.2.5 sudo "$@"; }
until_all_show() {
  local timeout=$((SECONDS + 60))
  until [[ $(tidal status --dir site | grep -cE "^ +[0-7] .*$1") == 8 ]]; do
    ((SECONDS < timeout)) || { tidal status --dir site; on_plant journalctl -t tidal -n 20; false; }
    sleep 1
  done
}

step "Install"
sudo apt-get -qq install --no-install-recommends /srv/tidal.deb ansible-core >/dev/null 2>&1
tidal init site --turbines 8 --hosts 192.0.2.{1..4} --plants 192.0.2.5 --gateways 192.0.2.{4,5}
play deploy.yml -e package=/srv/tidal.deb --skip-tags start

step "The doctor's opinion"
ansible-playbook $playbooks/doctor.yml >doctor.log || true
tac doctor.log | sed -n '/\[192.0.2.4\]/q;p' | tac | sed '/^}/q'

if grep -q 'ordinary priority only' doctor.log; then
  step "These machines cannot grant real-time priority: a unit must refuse, and say so once"
  ssh 192.0.2.1 'sudo systemctl start tidal-host@0; sudo journalctl -o cat -t tidal' 2>&1 |
    grep 'no right to real-time priority'
  step "So they do without it, at a cycle of 50 ms"
  for machine in 192.0.2.{1..6}; do
    printf '[Service]\nEnvironment=OPTIONS=\n' | ssh -q $machine \
      sudo install -D -m 644 /dev/stdin /etc/systemd/system/tidal-.service.d/ordinary.conf \; sudo systemctl daemon-reload
  done
  sed -i 's/^cycle_us = [0-9]*/cycle_us = 50000\nslot_us = 5000/' site/array.toml
  tidal init site
fi

step "Start"
play deploy.yml -e package=/srv/tidal.deb
for host in 0 1 2 3; do tidal wait $host --dir site; done
tidal status --dir site | sed -n 1p
ssh 192.0.2.4 'for pid in $(cat /sys/fs/cgroup/{,unified/}system.slice/*tidal*/*/cgroup.procs 2>/dev/null); do
  echo $(stat -c %U /proc/$pid) $(cat /proc/$pid/comm) $(grep -E "CapBnd|Seccomp:" /proc/$pid/status)
done | sort | uniq -c'

python3 -c 'import secrets; print(secrets.token_hex())' >password
tidal account add ada --role engineer --dir site <password

tidal set --all --power-kw 250 --dir site
python3 -m harness.load site run --setpoints-per-s 40 --duration 3600 &
load=$!
python3 /srv/operators.py site &
operators=$!

step "Rotate the keys"
cp site/machines/192.0.2.1/keyring retired-keyring
play rotate-keys.yml

step "A retired keyring is refused on reload, and at a start"
tidal drain 0 --dir site
ssh 192.0.2.1 'sudo tee /etc/tidal/keyring >/dev/null' <retired-keyring
if ssh 192.0.2.1 sudo systemctl reload tidal-host@0 2>/dev/null; then false; fi
if ssh 192.0.2.1 sudo systemctl restart tidal-host@0 2>/dev/null; then false; fi
ssh 192.0.2.1 sudo journalctl -o cat -t tidal -n 2
play deploy.yml -e package=/srv/tidal.deb --limit 192.0.2.1
tidal wait 0 --dir site
tidal undrain 0 --dir site

step "Upgrade"
play upgrade.yml -e package=/srv/newer.deb
version_is 999

step "Roll back"
play upgrade.yml -e package=/srv/tidal.deb
version_is "$(dpkg-deb --field /srv/tidal.deb Version)"

step "Lose host 1, and replace it by an empty machine with another address"
ssh 192.0.2.2 sudo systemctl poweroff --force || true
tidal drain 1 --dir site
sed -i 's/"192.0.2.2"/"192.0.2.6"/' site/array.toml
tidal init site
play deploy.yml -e package=/srv/tidal.deb
play reload.yml
tidal wait 1 --dir site
tidal undrain 1 --dir site
tidal hosts --dir site

step "End the load, and make a backup"
kill $operators
wait $operators
kill $load
wait $load
tidal backup site.backup --dir site
backed_up=$(limits)

step "Judge what the operators were told, and the plant's records"
ssh 192.0.2.5 'sudo systemctl stop tidal-plant@0 && sudo runuser -u tidal -- tidal export /var/lib/tidal'
ssh 192.0.2.5 'sudo sh -c "cd /var/lib/tidal && tar -c *.csv"' | tar -C run -x
cat run/gaps.csv
python3 -m judge.verdict run --forbid-stops

step "Lose every disk, and restore the backup"
ansible tidal --become -m shell -a 'systemctl stop "tidal-*.service" && find /var/lib/tidal -mindepth 1 -maxdepth 1 ! -name initialized -exec rm -r {} +' >/dev/null
play deploy.yml -e package=/srv/tidal.deb
for host in 0 1 2 3; do tidal wait $host --dir site; done
tidal restore site.backup --setpoints --ledgers --dir site
sleep 1
[[ $(limits) == "$backed_up" ]]
tidal login ada --dir site <password
tidal audit --limit 3

step "Make the turbines real, with a mock PLC for each"
mkdir site/maps
for turbine in {0..7}; do
  read -r port < <(ssh -n 192.0.2.5 "touch /tmp/plc-$turbine; tail -f /tmp/plc-$turbine |
    python3 /srv/rotor_plc.py -1.1 10 | { head -1; cat >/dev/null; }" 2>/dev/null)
  # Only the standard signals, so that the array need not stop. The machines may stall.
  awk -v RS= -v ORS='\n\n' '!/gearbox_oil|leak/' /usr/share/doc/tidal/examples/driver/modbus.toml |
    sed "s/port = 502/port = $port\ntimeout_ms = 2000/; /^..input\|^.second\|^.overspeed/a stale_after_ms = 2000" >site/maps/$turbine.toml
done
sed -i '/^\[\[plant/a real = true' site/array.toml
tidal init site
play deploy.yml -e package=/srv/tidal.deb
on_plant tidal-turbine check /etc/tidal/maps/0.toml --config /etc/tidal/array.toml
[[ $(on_plant systemctl is-active tidal-plant@0 tidal-turbine@0 | xargs) == "inactive active" ]]
until_all_show untested
tests=()
for turbine in {0..7}; do
  # Each step of the proof test becomes a line for the mock PLC, in place of a person at its sensors.
  on_plant tidal-turbine test --turbine "$turbine" --yes | sed -un 's/^Unplug rotor.*/set holding 202 1/p
    s/^Unplug second.*/set holding 202 2/p; s/^Plug.*/set holding 202 0/p
    s/^Trip.*/set holding 10 0/p; s/^Passed.*/set holding 10 1/p' | ssh 192.0.2.5 "cat >>/tmp/plc-$turbine" &
  tests+=($!)
done
wait "${tests[@]}"
sleep 1
tidal restart --all --dir site
until_all_show generating

step "Their service reloads keys, and needs nobody after a warning of a power cut"
play rotate-keys.yml
on_plant systemctl kill --kill-whom=main --signal=SIGPWR tidal-turbine@0
sleep 5
[[ $(on_plant systemctl is-active tidal-turbine@0) == inactive ]]
on_plant systemctl start tidal-turbine@0
sleep 5
until_all_show generating

step "A bad map is refused with its line"
on_plant sed -i s/int16/int17/ /etc/tidal/maps/3.toml
if on_plant systemctl restart tidal-turbine@0 2>/dev/null; then false; fi
on_plant journalctl -o cat -t tidal -n 5 | grep 'maps/3.toml:[0-9]'
play deploy.yml -e package=/srv/tidal.deb
sleep 5
until_all_show generating

step "The rehearsal has passed"
