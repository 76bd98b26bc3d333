"""The gateways have an MTU of 576 and all others 1500, so the larger datagrams of the hosts are
silently dropped. An order for all turbines must be saved (O12).

--control has 576 everywhere.
"""

from _site import ip, new_site, port_of, run_case, wait_until


def case(control):
    with new_site(6, mtu=576) as site:
        for machine in [] if control else set(site.addresses) - set(site.gateways):
            ip(f"link set {port_of(machine, 0)} mtu 1500")
            with site.inside(machine):
                ip("link set eth0 mtu 1500")
        site.start()
        wait_until(site.is_whole, 10, 0.2)
        answer = site.ask("set", "--all", "--power", "300kW")[1]
        outcomes = [result["outcome"] for result in answer["results"]]
        return set(outcomes) != {"saved"}, f"the orders ended as {outcomes}"


run_case(case)
