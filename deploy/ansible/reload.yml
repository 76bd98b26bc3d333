# Gives a machine its config and keys, and puts them in force without a restart. It starts only the
# units that a stage adds, and those of a new machine, which needs `-e package=...`.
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

    # The mark outlasts a run that breaks off between the keys and the start.
    - name: Mark a machine that has never had keys as new
      ansible.builtin.command:
        cmd: install -m 644 /dev/null /var/cache/tidal.new
        creates: /etc/tidal/keyring
      become: true

    - name: Put the config and the keys in force
      ansible.builtin.import_tasks: tasks/reload.yml

    - name: Look for that mark
      ansible.builtin.stat:
        path: /var/cache/tidal.new
      register: mark

    - name: Start the units that are new
      ansible.builtin.import_tasks: tasks/start.yml
      become: true
      vars:
        part: "{{ item.kind | replace('turbine', 'plant') }}@{{ item.number }}"
        starts: "{{ mark.stat.exists or part in lookup('ansible.builtin.env', 'TIDAL_NEW').split() }}"
