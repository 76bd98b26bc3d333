"""Networks and links that fail, on real interfaces, at a site that `tidal init` has written.

A test machine may stall, so single missed cycles are left to tests/sim, and are only printed here.
A network is lost for far longer than the ride-through, so a turbine that needed it would latch.
"""

import functools
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable
from urllib.parse import urlsplit

from harness.bridged_site import CLONE_NEWNET, LIBC, BridgedSite, Machine, checked, ip, port_of
from harness.client import call, tls_context
from harness.launcher import LONG_WAIT_S, PLANT, START_LIMIT_S, wait_until
from harness.stalls import StallWitness, stolen_s_by_core

TIDAL = Path(os.environ["TIDAL_BINARY_DIR"]) / "tidal"
TURBINES = 4
# These are right to sound once the machine has withheld a core for as long as a few stops take, or
# as often. A stall of less than a cycle stops no turbine.
ALARMS_OF_SPEED = "low_headroom", "frequent_stops"
FEW_STOPS, FEW_STOPS_S, CYCLE_S = 3, 0.1, 0.01
RIDE_THROUGH_S, DATING_ERROR_S = 0.5, 0.1
RECOVERY_S = 0.05  # from the end of a stall until a stop can be released


def unless_stalls_latch_stops(test: Callable[[Any], None]) -> Callable[[Any], None]:
    """A turbine must latch its stop if the machine keeps its controllers from running. The test
    cannot go on then, and is an expected failure of NOISE-3 (journal/bugs/noise-3.md)."""

    @functools.wraps(test)
    def judged(self: Any) -> None:
        try:
            test(self)
        except AssertionError as failure:
            if not self.have_stalls_latched_every_stop():
                raise
            self.notices.add(
                f"EXPECTED FAILURE of the open bug NOISE-3, as stalls latched stops: {failure}"
            )
            self.skipTest("NOISE-3")

    return judged


class OnBridges(unittest.TestCase):
    networks = 1
    unplugged_s = 0.0  # for which the test itself keeps commands from the turbines

    def setUp(self) -> None:
        self.stolen_s, self.witness = stolen_s_by_core(), StallWitness(CYCLE_S)
        self.notices: set[str] = set()
        self.addCleanup(self.witness.stop)
        self.addCleanup(self.report_stalls)
        checked(LIBC.unshare(CLONE_NEWNET))
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.site = BridgedSite(TIDAL, folder, TURBINES, 3, self.networks)
        tls_context.cache_clear()
        self.addCleanup(self.site.stop)
        self.site.start()
        self.await_service(replicas=3)

    def report_stalls(self) -> None:
        if stalls_s := self.witness.lengths_s():
            print(f"{self.id()}: {len(stalls_s)} stalls, the longest {max(stalls_s)} s")
        for notice in self.notices:
            print(notice)

    def have_stalls_latched_every_stop(self) -> bool:
        """Whether there is a latched stop, and stalls took all of each one's ride-through."""
        url, token = self.site.access["gateways"][0], self.site.access["token"]
        status, text = call(url, token, "/api/v1/status")
        now_s, rows = time.monotonic(), json.loads(text)["turbines"] if status == 200 else []

        def is_explained(row: Any) -> bool:
            began_s = now_s - row["age_ms"] / 1000 - (row["cycle"] - row["stop"]["since"]) * CYCLE_S
            stalls_s = self.witness.lengths_s(
                began_s - DATING_ERROR_S, began_s + RIDE_THROUGH_S + DATING_ERROR_S
            )
            lacked_commands = row["stop"]["cause"] in ("watchdog", "no_majority")
            down_s = sum(stalls_s) + self.unplugged_s + RECOVERY_S
            return lacked_commands and down_s >= RIDE_THROUGH_S

        latched = [row for row in rows if row["state"] == "safe_stop"]
        return bool(latched) and all(map(is_explained, latched))

    def ask(self, *words: str) -> Any:
        status, answer = self.site.ask(*words)
        self.assertEqual(status, 0, (words, answer))
        return answer

    def summary(self) -> Any:
        return (self.site.ask("status")[1] or {}).get("summary", {})

    def await_service(self, replicas: int) -> None:
        wanted = {"commanded": TURBINES, "stopped": 0, "whole_replicas": replicas * TURBINES}
        is_served = wait_until(lambda: wanted.items() <= self.summary().items(), START_LIMIT_S, 0.1)
        self.assertTrue(is_served, self.summary())

    def counted_by_rules(self) -> list[int]:
        listed = json.loads(subprocess.check_output(["nft", "--json", "list", "ruleset"]))
        rules = (each["rule"] for each in listed["nftables"] if "rule" in each)
        return [rule["expr"][-1]["counter"]["packets"] for rule in rules]

    def findings_on(self, machine: Machine) -> Any:
        config = self.site.home(machine) / "array.toml"
        with self.site.inside(machine):
            words = [TIDAL, "doctor", "--config", config, "--for", "1s", "--json"]
            return json.loads(subprocess.run(words, capture_output=True).stdout)["findings"]


class OneNetwork(OnBridges):
    @unless_stalls_latch_stops
    def test_a_short_loss_of_carrier_is_ridden_through(self) -> None:
        self.unplugged_s = 0.1
        for machines in [PLANT], self.site.hosts[:2]:
            before = self.summary()["released_stops"]
            with self.site.unplugged(0, *machines):
                time.sleep(self.unplugged_s)
            wait_until(lambda: self.summary()["released_stops"] >= before + TURBINES, LONG_WAIT_S)
            self.assertGreaterEqual(self.summary()["released_stops"], before + TURBINES)
            self.await_service(replicas=3)

    def test_every_datagram_is_marked_for_priority(self) -> None:
        rules = """table bridge marks { chain passing {
            type filter hook forward priority 0
            ip protocol udp ip dscp ef counter
            ip protocol udp ip dscp != ef counter
        }; }"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        self.ask("set", "--all", "--power", "300kW")
        marked, unmarked = self.counted_by_rules()
        self.assertGreater(marked, 0)
        self.assertEqual(unmarked, 0)

    def test_a_burst_of_orders_needs_no_long_datagram(self) -> None:
        ports = ", ".join(port_of(gateway, 0) for gateway in self.site.gateways)
        rules = f"""table bridge sizes {{ chain passing {{
            type filter hook forward priority 0
            iifname {{ {ports} }} ip protocol udp ip length > 200 counter
            iifname {{ {ports} }} ip protocol udp ip length > 576 counter
        }}; }}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

        def order(kilowatts: int) -> None:
            self.site.ask("set", "--all", "--power", f"{kilowatts}kW")

        with ThreadPoolExecutor(12) as pool:
            list(pool.map(order, range(300, 324)))
        packed, too_long = self.counted_by_rules()
        self.assertGreater(packed, 0)
        self.assertEqual(too_long, 0)

    def test_the_doctor_notices_a_kernel_that_would_forget_its_neighbours(self) -> None:
        self.assertNotIn("arp_evict_nocarrier", self.findings_on(PLANT)["kernel"]["seen"])
        with self.site.inside(PLANT):
            Path("/proc/sys/net/ipv4/conf/all/arp_evict_nocarrier").write_text("1")
        self.assertIn("arp_evict_nocarrier is 1", self.findings_on(PLANT)["kernel"]["seen"])


class TwoNetworks(OnBridges):
    networks = 2

    def is_due_to_the_machine(self, alarm: Any) -> bool:
        """Steal time shows many short stalls. It misses those in which a core waits for the host's
        memory, or is held by the kernel, and those are left to the witness."""
        stalls_s, stolen_s = self.witness.lengths_s(), stolen_s_by_core()
        most_s = max(stolen_s[core] - self.stolen_s[core] for core in os.sched_getaffinity(0))
        was_withheld = len(stalls_s) >= FEW_STOPS or max(sum(stalls_s), most_s) >= FEW_STOPS_S
        if is_due := was_withheld and alarm["kind"] in ALARMS_OF_SPEED:
            self.notices.add(f"NOT JUDGED: the alarm {alarm['kind']}, as the machine withheld CPU")
        return is_due

    def await_alarms(self, *messages: str) -> None:
        def active() -> list[str]:
            alarms = [one for one in self.ask("alarms")["alarms"] if one["active"]]
            return sorted(one["message"] for one in alarms if not self.is_due_to_the_machine(one))

        wait_until(lambda: active() == sorted(messages), LONG_WAIT_S, 0.1)
        if (shown := active()) != sorted(messages):
            self.fail(f"the alarms are {shown}, not {messages}: {self.ask('status')['networks']}")

    def give_orders(self) -> None:
        """A logbook entry is saved only once it has reached the other gateway."""
        self.ask("set", "--all", "--power", "300kW")
        self.ask("lock", "--turbine", "0", "--reason", "divers")
        self.ask("unlock", "--turbine", "0")
        self.assertEqual(self.ask("logbook", "add", "A switch has failed")["outcome"], "saved")

    def lose(self, network: int, *other_alarms: str) -> None:
        missed, began_ms = self.summary()["missed_cycles"], time.time() * 1000
        with self.site.unplugged(network):
            self.give_orders()
            self.await_alarms(f"Network {network}: has failed (everywhere)", *other_alarms)
            self.assertEqual(self.ask("status")["networks"][network]["state"], "lost")
            url, token = self.site.access["gateways"][1 - network], self.site.access["token"]
            self.assertIn(f'network_up{{network="{network}"}} 0', call(url, token, "/metrics")[1])
            raised_ms = max(each["raised_utc_ms"] for each in self.ask("alarms")["alarms"])
        self.await_alarms(*other_alarms)
        missed = self.summary()["missed_cycles"] - missed
        print(f"network {network}: alarm after {raised_ms - began_ms:.0f} ms, {missed} missed")

    @unless_stalls_latch_stops
    def test_either_may_be_lost_also_with_a_host_dead(self) -> None:
        self.lose(0)
        self.lose(1)
        self.await_service(replicas=3)
        self.site.kill(("host", 1))
        with self.site.unplugged(0, ("host", 1)), self.site.unplugged(1, ("host", 1)):
            self.await_alarms("Host 1: lost")
            self.lose(0, "Host 1: lost")
            self.lose(1, "Host 1: lost")
            self.await_service(replicas=2)

    @unless_stalls_latch_stops
    def test_a_host_starts_without_its_first_address_and_its_link_is_named(self) -> None:
        host = ("host", 2)
        self.site.terminate(host)
        with self.site.inside(host):
            ip("address del 10.0.1.3/16 dev eth0")
        self.site.launch(host)
        self.await_alarms("Network 0: has failed (first at 10.0.1.3)")
        self.await_service(replicas=3)
        seen = self.findings_on(("host", 0))["links"]["seen"]
        self.assertEqual(seen, "network 0 does not reach host 2 (10.0.1.3)")
        with self.site.inside(host):
            ip("address add 10.0.1.3/16 dev eth0")
        self.await_alarms()

    def test_a_gateway_starts_without_the_address_at_which_it_serves(self) -> None:
        gateway = ("gateway", 1)
        urls, token = self.site.access["gateways"], self.site.access["token"]
        address = f"{urlsplit(urls[1]).hostname}/16 dev eth1"

        def is_in_touch(url: str) -> bool:
            status, text = call(url, token, "/api/v1/gateways")[:2]
            return status == 200 and all(each["in_touch"] for each in json.loads(text)["gateways"])

        self.site.terminate(gateway)
        self.assertTrue(wait_until(lambda: not is_in_touch(urls[0]), LONG_WAIT_S, 0.1))
        with self.site.inside(gateway):
            ip(f"address del {address}")
        self.site.launch(gateway)
        self.assertTrue(wait_until(lambda: is_in_touch(urls[0]), START_LIMIT_S, 0.1))
        self.assertIn("until this machine has that address", self.site.log(gateway))
        with self.site.inside(gateway):
            ip(f"address add {address}")
        self.assertTrue(wait_until(lambda: is_in_touch(urls[1]), LONG_WAIT_S, 0.1))

    @unless_stalls_latch_stops
    def test_fragments_that_one_loses_do_not_keep_out_those_of_the_other(self) -> None:
        for machine in self.site.addresses:
            with self.site.inside(machine):
                ip("link set eth0 mtu 576", "link set eth1 mtu 576")
        rules = """table bridge lossy { chain after { type filter hook postrouting priority 0
            ip daddr 10.1.0.0/16 ip frag-off & 0x1fff != 0 drop
        }; }"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        # As many orphans as a large farm leaves within seconds.
        with self.site.inside(PLANT), socket.socket(type=socket.SOCK_DGRAM) as sender:
            for gateway in self.site.gateways * 6000:
                address = self.site.addresses[gateway].replace("10.0", "10.1", 1)
                sender.sendto(bytes(1000), (address, 9))
        time.sleep(2)
        # By default, Linux would keep them for 30 s.
        self.assertTrue(wait_until(lambda: self.summary().get("commanded") == TURBINES, 15, 0.1))

    @unless_stalls_latch_stops
    def test_a_plant_that_only_fails_to_receive_is_noticed(self) -> None:
        rules = "table ip deaf { chain in { type filter hook input priority 0; iif eth1 drop; }; }"
        with self.site.inside(PLANT):
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        self.await_alarms("Network 1: has failed (first at 10.1.9.1)")


if __name__ == "__main__":
    probe = "unshare --net sh -c 'nft list ruleset && ip link add switch type bridge'"
    if subprocess.run(probe, shell=True, capture_output=True).returncode != 0:
        print("Real interfaces need root, nftables and iproute2.")
        sys.exit(77)
    unittest.main()
