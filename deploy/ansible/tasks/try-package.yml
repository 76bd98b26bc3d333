# Installs nothing.
---
- name: Copy the package, to try it
  ansible.builtin.copy:
    src: "{{ package }}"
    dest: /var/cache/tidal.deb
    mode: "0644"

- name: Fetch what it depends on # noqa: command-instead-of-module
  ansible.builtin.command: >-
    apt-get install --download-only --yes --allow-downgrades --no-install-recommends /var/cache/tidal.deb
  changed_when: false

- name: Ask both builds for their formats
  ansible.builtin.shell: |
    set -e
    unpacked=$(mktemp --directory --tmpdir=/var/cache)
    trap 'rm -r "$unpacked"' EXIT
    dpkg-deb --extract /var/cache/tidal.deb "$unpacked"
    for root in / "$unpacked"; do "$root/usr/libexec/tidal/tidal-controller" --version; done
  register: builds
  changed_when: false

- name: Make sure that the package can read the machine's data
  ansible.builtin.assert:
    that: (builds.stdout_lines[1] | from_json).format >= (builds.stdout_lines[0] | from_json).format
    fail_msg: The package has an older format than the installed build; roll back with upgrade.yml.

# As the services' user, since this loads the drivers.
- name: Make sure that the machine's maps, libraries and data are ready for the package
  ansible.builtin.shell: |
    set -e
    unpacked=$(mktemp --directory --tmpdir=/var/cache)
    trap 'rm -r "$unpacked"' EXIT
    dpkg-deb --extract /var/cache/tidal.deb "$unpacked"
    chmod 755 "$unpacked"
    runuser -u tidal -- "$unpacked/usr/bin/tidal" upgrade --check-stop --config /etc/tidal/array.toml >&2
  changed_when: false
