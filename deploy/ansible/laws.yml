# Gives every machine the libraries that `tidal law install --dir SITE` has put in SITE/laws. It
# restarts nothing, and switches no turbine.
#
#   ansible-playbook -i SITE/inventory.yml laws.yml
#
# After `tidal law remove NAME`, add `-e remove=NAME`. Several names are joined by commas.
---
- name: Install the site's DISCON libraries
  hosts: tidal
  become: true
  gather_facts: false
  vars:
    to_remove: "{{ present.files | map(attribute='path') | map('basename') | intersect((remove | default('')).split(',')) }}"
  tasks:
    - name: List the machine's libraries
      ansible.builtin.find:
        paths: /etc/tidal/laws
        file_type: directory
      register: present

    # This copy of the site's folder may be an old one, and lack a library that turbines run.
    - name: Stop at a library that the site lacks, unless it is to be removed
      ansible.builtin.fail:
        msg: "{{ inventory_dir }}/laws lacks {{ item }}; put it back, or add -e remove={{ item }}"
      when:
        - (inventory_dir + '/laws/' + item) is not directory
        - item not in (remove | default('')).split(',')
      loop: "{{ present.files | map(attribute='path') | map('basename') }}"

    # A restore or a rollout may have put one in service again since `tidal law remove`.
    - name: Make sure that no turbine needs a library that is to be removed
      ansible.builtin.command: tidal law remove {{ item | quote }} --check --dir {{ inventory_dir | quote }}
      loop: "{{ to_remove }}"
      delegate_to: localhost
      become: false
      changed_when: false

    - name: Remove those
      ansible.builtin.file:
        path: /etc/tidal/laws/{{ item }}
        state: absent
      loop: "{{ to_remove }}"

    - name: Copy the others
      ansible.builtin.import_tasks: tasks/libraries.yml

    - name: Have the replicas read the folder now
      ansible.builtin.command: touch --no-create /etc/tidal/laws
      changed_when: false
