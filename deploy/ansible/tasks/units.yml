---
- name: Bring the machine's units to the state {{ units_state }}
  ansible.builtin.systemd:
    name: tidal-{{ item.kind }}@{{ item.number }}
    state: "{{ units_state }}"
  loop: "{{ units_of_parts | default(tidal_parts) }}"
