# Runs `tidal doctor` on all machines at once, so that they can answer each other before the array
# runs. Give --forks at least the number of machines.
#
#   ansible-playbook -i SITE/inventory.yml doctor.yml --forks 50
---
- name: Examine the machines
  hosts: tidal
  become: true
  gather_facts: false
  tasks:
    - name: Run the doctor
      ansible.builtin.command: runuser -u tidal -- tidal doctor
      register: doctor
      changed_when: false
      failed_when: false

    - name: Show what it found
      ansible.builtin.debug:
        msg: "{{ doctor.stdout_lines or doctor.stderr_lines }}"
      failed_when: doctor.rc != 0
