---
- name: Copy the package
  ansible.builtin.copy:
    src: "{{ package }}"
    dest: /var/cache/tidal.deb
    mode: "0644"

- name: Install it, with what it depends on
  ansible.builtin.apt:
    deb: /var/cache/tidal.deb
    allow_downgrade: "{{ may_downgrade | default(false) }}"
    install_recommends: false
