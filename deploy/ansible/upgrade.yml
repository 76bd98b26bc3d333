# Moves a running array to another build, one machine at a time. To roll back, run it with the
# earlier package. It stops at the first machine that fails, and may be run again.
#
#   mkdir -p SITE/stage.lock
#   flock -n SITE/stage.lock ansible-playbook -i SITE/inventory.yml upgrade.yml -e package=$PWD/tidal.deb
---
# No host that shares a unit with a drained or degraded one can be drained, so those go first.
# So does a gateway that does not serve, or the only one that does might be restarted before it.
- name: Find the hosts at which an earlier run stopped
  hosts: tidal
  any_errors_fatal: true
  gather_facts: false
  tasks:
    - name: Ask the array # noqa: run-once[task]
      ansible.builtin.command: tidal hosts --json --dir {{ inventory_dir | quote }}
      register: fleet
      delegate_to: localhost
      run_once: true
      changed_when: false

    - name: Note how to ask the machine's gateways
      ansible.builtin.set_fact:
        gateway_urls: "{{ numbers | map('extract', access.gateways) }}"
        all_gateway_urls: "{{ access.gateways }}"
        authority: "{{ inventory_dir ~ '/' ~ access.authority if 'authority' in access else '' }}"
        ask_gateway: >-
          tidal hosts --token-file {{ (inventory_dir ~ '/gateway.token') | quote }}
          {{ '--ca ' ~ (inventory_dir ~ '/' ~ access.authority) | quote if 'authority' in access else '' }}
          --gateway
      vars:
        numbers: "{{ tidal_parts | selectattr('kind', 'eq', 'gateway') | map(attribute='number') }}"
        access: "{{ lookup('ansible.builtin.file', inventory_dir ~ '/access.json') | from_json }}"

    - name: Ask them
      ansible.builtin.command: "{{ ask_gateway }} {{ item }}"
      loop: "{{ gateway_urls }}"
      register: asked
      delegate_to: localhost
      changed_when: false
      failed_when: false

    - name: Sort the machines
      ansible.builtin.group_by:
        key: "{{ 'unfinished' if drained or degraded or asked.results | selectattr('rc') else 'untouched' }}"
      vars:
        numbers: "{{ tidal_parts | selectattr('kind', 'eq', 'host') | map(attribute='number') }}"
        own: "{{ (fleet.stdout | from_json).hosts | selectattr('host', 'in', numbers) }}"
        drained: "{{ own | sum(attribute='drained') > 0 or true in own | map(attribute='drain_noted', default=false) }}"
        degraded: "{{ own | sum(attribute='whole') < own | sum(attribute='replicas') }}"
      changed_when: false

- name: Upgrade Tidal
  hosts: unfinished*:tidal
  serial: 1
  any_errors_fatal: true
  gather_facts: false
  vars:
    site: "{{ inventory_dir }}"
    restarted: "{{ units.results | rejectattr('stdout', 'eq', 'inactive') | map(attribute='item') }}"
    restarted_urls: >-
      {{ restarted | selectattr('kind', 'eq', 'gateway') | map(attribute='number') | map('extract', all_gateway_urls) }}
    host_numbers: "{{ tidal_parts | selectattr('kind', 'eq', 'host') | map(attribute='number') }}"
    # A drain belongs to its user. Under a name of its own, the playbook can repeat or end no other.
    as_upgrade:
      SUDO_USER: "{{ lookup('ansible.builtin.env', 'SUDO_USER') or lookup('ansible.builtin.env', 'USER') }}+upgrade"
  tasks:
    # Ansible itself goes on to the next machine after one that it cannot reach.
    - name: Make sure that no earlier machine has failed
      ansible.builtin.meta: end_play
      when: ansible_play_hosts | length < ansible_play_hosts_all | length

    - name: Ask the package's build whether it can run beside the array
      ansible.builtin.shell: |
        set -e
        unpacked=$(mktemp --directory)
        trap 'rm -r "$unpacked"' EXIT
        dpkg-deb --extract {{ package | quote }} "$unpacked"
        "$unpacked/usr/bin/tidal" upgrade --check --config array.toml --dir . >&2
        cd "$unpacked"
        find . -type f '(' -path './usr/libexec/*' -o -path './lib/*' ')' -exec sha256sum {} +
      args:
        chdir: "{{ site }}"
      register: packaged
      delegate_to: localhost
      changed_when: false

    - name: Take the host out of service
      ansible.builtin.command: tidal drain {{ item }} --dir {{ site | quote }}
      environment: "{{ as_upgrade }}"
      loop: "{{ host_numbers }}"
      delegate_to: localhost
      changed_when: true

    - name: Install the package
      ansible.builtin.import_tasks: tasks/package.yml
      become: true
      vars:
        may_downgrade: true

    # apt skips a package whose version is installed already, whatever is in it.
    - name: Make sure that the machine has the package's build
      ansible.builtin.command:
        cmd: sha256sum --check --quiet
        chdir: /
        stdin: "{{ packaged.stdout }}"
      changed_when: false

    - name: Make sure that operators will still be let in
      ansible.builtin.import_tasks: tasks/other-gateways.yml
      when: gateway_urls | length > 0 and gateway_urls | length < all_gateway_urls | length

    # Installing takes time, in which another host may have failed and left this one leading.
    - name: Make sure that the host may still be stopped
      ansible.builtin.command: tidal drain {{ item }} --dir {{ site | quote }}
      environment: "{{ as_upgrade }}"
      loop: "{{ host_numbers }}"
      delegate_to: localhost
      changed_when: false

    # A unit that an earlier run has broken is failed or activating, and never inactive.
    - name: Find the units that were stopped on purpose # noqa: command-instead-of-module
      ansible.builtin.command: systemctl is-active tidal-{{ item.kind }}@{{ item.number }}
      loop: "{{ tidal_parts | rejectattr('kind', 'in', ['plant', 'turbine']) }}"
      register: units
      changed_when: false
      failed_when: false

    # A plant's turbines, simulated or real, would stop while it restarted.
    - name: Restart the machine's other units, except plants
      ansible.builtin.systemd:
        name: tidal-{{ item.kind }}@{{ item.number }}
        state: restarted
      loop: "{{ restarted }}"
      become: true

    - name: Wait until the host is back, and put it in service again
      ansible.builtin.command: tidal {{ item.0 }} {{ item.1 }} --dir {{ site | quote }}
      environment: "{{ as_upgrade }}"
      when: item.0 == 'undrain' or dict(kind='host', number=item.1) in restarted
      loop: "{{ ['wait', 'undrain'] | product(host_numbers) }}"
      delegate_to: localhost
      changed_when: true

    - name: Wait until the machine's gateways serve
      ansible.builtin.command: "{{ ask_gateway }} {{ item }}"
      loop: "{{ restarted_urls }}"
      register: served
      until: served.rc == 0
      retries: 30
      delay: 2
      delegate_to: localhost
      changed_when: false

    # Until then a gateway answers the site token, but may answer 503 to everybody else.
    - name: Wait until they have caught up
      ansible.builtin.uri:
        url: "{{ item }}/api/v1/gateways"
        ca_path: "{{ authority or omit }}"
        use_proxy: false
      loop: "{{ restarted_urls }}"
      register: caught_up
      until: caught_up.json.ledger | default('') == 'current'
      retries: 30
      delay: 2
      delegate_to: localhost
