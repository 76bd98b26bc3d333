# Changes every link's key while the array runs. If it fails, fix the machine that it names and run
# it again: no step of the rotation begins until every machine has finished the previous one.
#
#   ansible-playbook -i SITE/inventory.yml rotate-keys.yml
---
- name: Rotate the keys
  hosts: tidal
  any_errors_fatal: true
  gather_facts: false
  tasks:
    - name: Write any keyring that an interrupted step left out # noqa: run-once[task]
      ansible.builtin.command: tidal keys write --dir {{ inventory_dir | quote }}
      delegate_to: localhost
      run_once: true
      changed_when: true

    - name: Finish whatever step was begun
      ansible.builtin.import_tasks: tasks/reload.yml

    # A machine that was stolen since an earlier rotation began has that rotation's key.
    - name: Take the steps that are left of an earlier rotation, and then all three of a new one
      ansible.builtin.include_tasks: tasks/key-step.yml
      loop: [1, 2, 3, 4, 5]
      loop_control:
        loop_var: step
