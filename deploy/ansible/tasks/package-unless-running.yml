# Running services hold their programs open, so another package would show only at the next boot.
# Only upgrade.yml, which checks the build first, changes it under them or puts an older one back.
---
- name: Find out whether the machine is in service # noqa: command-instead-of-module
  ansible.builtin.command: systemctl is-active tidal-{{ item.kind }}@{{ item.number }}
  loop: "{{ tidal_parts }}"
  register: units
  changed_when: false
  failed_when: false

- name: Install the package if it is not
  ansible.builtin.import_tasks: package.yml
  when: units.results | rejectattr('rc') | length == 0
