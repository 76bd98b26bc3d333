---
- name: Find the manifests of the machine's libraries
  ansible.builtin.find:
    paths: /etc/tidal
    patterns: manifest
    recurse: true
    depth: 3
    get_checksum: true
  register: manifests

- name: Stop at a library that the site has with other files, since turbines may run this one
  ansible.builtin.fail:
    msg: "{{ inventory_dir }}/laws/{{ law }} is another library than this machine's; run laws.yml with -e remove={{ law }}"
  vars:
    law: "{{ item.path | dirname | basename }}"
    of_site: "{{ inventory_dir }}/laws/{{ law }}/manifest"
  when: of_site is file and lookup('ansible.builtin.file', of_site, rstrip=false) | hash('sha1') != item.checksum
  loop: "{{ manifests.files }}"
  loop_control:
    label: "{{ item.path }}"

# Each file is replaced and never rewritten, so a library that is running is not disturbed.
- name: Copy the site's libraries
  ansible.builtin.copy:
    src: "{{ inventory_dir }}/laws"
    dest: /etc/tidal/
    owner: root
    group: tidal
    mode: "0440"
    directory_mode: "0750"
  when: (inventory_dir + '/laws') is directory
  diff: false
