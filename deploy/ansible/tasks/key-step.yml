---
- name: Take one step, unless the last has been taken
  when: not rotated | default(false)
  block:
    - name: Write the next keyrings # noqa: run-once[task]
      ansible.builtin.command: tidal keys rotate --dir {{ inventory_dir | quote }}
      register: written
      delegate_to: localhost
      run_once: true
      changed_when: true

    - name: Distribute them
      ansible.builtin.import_tasks: reload.yml

    - name: Note whether that ends a rotation which this run has begun
      ansible.builtin.set_fact:
        rotated: "{{ step >= 3 and 'They accept one key' in written.stdout }}"
