---
# On any other machine, an empty data folder may only mean that its disk is not mounted. The note
# outlasts a run that breaks off between the keys and the disk.
- name: Note that a machine which has never had keys has a new disk
  ansible.builtin.command:
    cmd: install -m 644 /dev/null /var/cache/tidal.new-disk
    creates: /etc/tidal/keyring

- name: Copy the machine's folder, and no other part of the site's
  ansible.builtin.copy:
    src: "{{ inventory_dir }}/machines/{{ inventory_hostname }}/"
    dest: /etc/tidal/
    owner: root
    group: tidal
    mode: "0640"
    directory_mode: "0750"
  diff: false

- name: Initialize a new disk
  ansible.builtin.command:
    cmd: tidal init-disk --config /etc/tidal/array.toml --{{ item.kind | replace('turbine', 'plant') }} {{ item.number }}
    removes: /var/cache/tidal.new-disk
  loop: "{{ tidal_parts }}"

- name: Note that the disk is no longer new
  ansible.builtin.file:
    path: /var/cache/tidal.new-disk
    state: absent

- name: Add the libraries, without which a new host's replicas could not join
  ansible.builtin.import_tasks: libraries.yml
