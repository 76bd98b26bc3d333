# A gateway that restarts lets no operator in until it has caught up from another. One that does not
# answer may always be restarted, and one that has not caught up needs no contact with the others.
---
- name: Ask every gateway about its ledgers
  ansible.builtin.uri:
    url: "{{ item }}/api/v1/gateways"
    ca_path: "{{ authority or omit }}"
    use_proxy: false
    timeout: 5
  loop: "{{ all_gateway_urls }}"
  register: ledgers
  delegate_to: localhost
  failed_when: false

- name: Make sure that another gateway has caught up, and is in touch with this machine's
  ansible.builtin.assert:
    that:
      - own | length == 0 or others | length > 0
      - own | selectattr('json.ledger', 'eq', 'current') | length == 0 or in_touch | length > 0
    fail_msg: No other gateway is current and in touch with this machine's; see their /api/v1/gateways.
  vars:
    answers: "{{ ledgers.results | selectattr('json.ledger', 'defined') }}"
    own: "{{ answers | selectattr('item', 'in', gateway_urls) }}"
    others: "{{ answers | rejectattr('item', 'in', gateway_urls) | selectattr('json.ledger', 'eq', 'current') }}"
    in_touch: "{{ others | map(attribute='json.gateways') | flatten | selectattr('in_touch') | selectattr('url', 'in', gateway_urls) }}"
