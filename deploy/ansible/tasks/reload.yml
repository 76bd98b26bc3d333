---
- name: Give the machine its keyring
  ansible.builtin.import_tasks: folder.yml
  become: true

- name: Put the keyring in force
  ansible.builtin.systemd:
    name: tidal-{{ item.kind }}@{{ item.number }}
    state: reloaded
  loop: "{{ tidal_parts }}"
  become: true
