# Put before each case that runs in the containers.
export LC_ALL=C.UTF-8 ANSIBLE_INVENTORY=site/inventory.yml ANSIBLE_FORKS=50 ANSIBLE_PIPELINING=1 playbooks=/usr/share/tidal/ansible
control=${1:-}
say() { echo "[$SECONDS] $*"; }
unset_up() { echo "NOT SET UP: $*"; exit 2; }
t() { say "tidal $*"; tidal "$@" --dir site; local s=$?; say "-> $s"; return $s; }
play() { ansible-playbook "$playbooks/$1" "${@:2}" >play.log 2>&1; local s=$?; say "$* -> $s"; grep -E -B2 '^(fatal|failed|ERROR)' play.log | cut -c1-700; return $s; }
install_site() {
  sudo apt-get -qq install --no-install-recommends /srv/tidal.deb ansible-core >/dev/null 2>&1 || unset_up apt
  tidal init site "$@" >/dev/null
  # As engineer.sh does where containers grant no real-time priority.
  for machine in 192.0.2.{1..6}; do
    printf '[Service]\nEnvironment=OPTIONS=\n' | ssh -q $machine \
      sudo install -D -m 644 /dev/stdin /etc/systemd/system/tidal-.service.d/ordinary.conf &
  done; wait
  sed -i 's/^cycle_us = [0-9]*/cycle_us = 50000\nslot_us = 5000/' site/array.toml
  tidal init site >/dev/null
  play deploy.yml -e package=/srv/tidal.deb && tidal wait 0 --dir site || unset_up deploy
}
