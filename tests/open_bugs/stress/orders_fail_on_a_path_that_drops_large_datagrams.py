"""The hosts and the plant have an MTU of 576 and the gateways 1500, so their larger datagrams are
silently dropped. Twelve orders for all turbines at once must be saved (O12).

--control has 576 at the gateways too.

Needs: quiet cores, since a busy machine gives the same symptom.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from _site import ip, new_site, port_of, run_case


def case(control):
    with new_site(6, mtu=576) as site:
        for gateway in [] if control else site.gateways:
            ip(f"link set {port_of(gateway, 0)} mtu 1500")
            with site.inside(gateway):
                ip("link set eth0 mtu 1500")
        site.start()
        site.await_service()

        def outcomes_of(kilowatts):
            answer = site.ask("set", "--all", "--power", f"{kilowatts}kW")[1]
            return [result["outcome"] for result in answer["results"]]

        with ThreadPoolExecutor(12) as pool:
            outcomes = Counter(sum(pool.map(outcomes_of, range(300, 336)), []))
        return outcomes["saved"] < outcomes.total(), f"the orders ended as {dict(outcomes)}"


run_case(case)
