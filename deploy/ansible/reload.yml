# Gives a machine its config and keys, and puts them in force without a restart. On a new machine,
# which needs `-e package=...`, it starts the units.
#
#   tidal grow --dir SITE ... --reload 'ansible-playbook reload.yml --limit $TIDAL_ADDRESS'
---
- name: Reload Tidal
  hosts: tidal
  gather_facts: false
  tasks:
    - name: Install the package, if one is given
      ansible.builtin.import_tasks: tasks/package-unless-running.yml
      become: true
      when: package is defined

    - name: Put the config and the keys in force
      ansible.builtin.import_tasks: tasks/reload.yml

    - name: Have the machine's units start at every boot
      ansible.builtin.systemd:
        name: tidal-{{ item.kind }}@{{ item.number }}
        enabled: true
      loop: "{{ tidal_parts }}"
      become: true
