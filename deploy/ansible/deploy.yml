# Brings a site's machines from plain Debian 12 to running. It restarts nothing, but starts every unit
# that is stopped. With --limit it sets up the replacement of a dead host.
#
#   ansible-playbook -i SITE/inventory.yml deploy.yml -e package=$PWD/tidal.deb
---
- name: Deploy Tidal
  hosts: tidal
  become: true
  gather_facts: false
  tasks:
    - name: Install the package
      ansible.builtin.import_tasks: tasks/package-unless-running.yml

    - name: Give the machine its config and keys
      ansible.builtin.import_tasks: tasks/folder.yml

    - name: End the simulator of a plant whose turbines are now real
      ansible.builtin.systemd:
        name: tidal-plant@{{ item.number }}
        enabled: false
        state: stopped
      loop: "{{ tidal_parts | selectattr('kind', 'eq', 'turbine') }}"
      tags: start

    - name: Start the machine's units
      ansible.builtin.import_tasks: tasks/start.yml
      tags: start
