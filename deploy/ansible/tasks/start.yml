---
- name: Start the machine's units, now and at every boot
  ansible.builtin.systemd:
    name: tidal-{{ item.kind }}@{{ item.number }}
    enabled: true
    state: started
  when: starts | default(true)
  loop: "{{ tidal_parts }}"

- name: Note that the machine is no longer new
  ansible.builtin.file:
    path: /var/cache/tidal.new
    state: absent
