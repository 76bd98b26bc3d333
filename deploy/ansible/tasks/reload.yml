---
- name: Give the machine its keyring
  ansible.builtin.import_tasks: folder.yml
  become: true

# Ansible's own `state: reloaded` would start a unit that was stopped on purpose.
- name: Put the keyring in force, in the units that run # noqa: command-instead-of-module
  ansible.builtin.command: systemctl try-reload-or-restart tidal-{{ item.kind }}@{{ item.number }}
  changed_when: true
  loop: "{{ tidal_parts }}"
  become: true
