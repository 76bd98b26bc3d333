# Stops the whole site, installs a package, and starts the site again. Every turbine stops, so use it
# only where upgrade.yml is refused, and at slack water. It stops nothing unless every machine is
# ready, and may be run again.
#
#   ansible-playbook -i SITE/inventory.yml stop-and-upgrade.yml -e package=$PWD/tidal.deb
---
# Each task ends on every machine before the next begins on any, and one failure ends the play.
- name: Upgrade Tidal with a planned stop
  hosts: tidal
  become: true
  strategy: linear
  any_errors_fatal: true
  gather_facts: false
  tasks:
    - name: Make sure that the package can be read # noqa: run-once[task]
      ansible.builtin.command: dpkg-deb --info {{ package | quote }}
      delegate_to: localhost
      become: false
      run_once: true
      changed_when: false

    - name: Make sure that every machine can be reached
      ansible.builtin.ping:

    - name: Make sure that every machine can take the package
      ansible.builtin.import_tasks: tasks/try-package.yml

    # A turbine that outlasted its controllers would latch a stop.
    - name: Stop the plants
      ansible.builtin.import_tasks: tasks/units.yml
      vars:
        units_state: stopped
        units_of_parts: "{{ tidal_parts | selectattr('kind', 'in', ['plant', 'turbine']) }}"

    - name: Stop the rest of the site
      ansible.builtin.import_tasks: tasks/units.yml
      vars:
        units_state: stopped

    - name: Install the package
      ansible.builtin.import_tasks: tasks/package.yml
      vars:
        may_downgrade: true

    - name: Start the site
      ansible.builtin.import_tasks: tasks/units.yml
      vars:
        units_state: started
