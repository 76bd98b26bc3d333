#!/usr/bin/env python3
"""The command line as a whole, where it needs no running array: help, wrong usage, completion in
real shells, progress and hints."""

import json
import math
import os
import pty
import re
import select
import shlex
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[2]
TIDAL = Path(os.environ.get("TIDAL_BINARY_DIR", SOURCE / "build")) / "tidal"
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
CALM = "name = 'calm'\nduration_s = 1\narray = { turbines = 1, hosts = 3 }"
NEW_SITE = "init site --turbines 4 --hosts 10.0.1.1 10.0.1.2 10.0.1.3 --plants 10.0.9.1"
NAMES = '\n[names]\nturbines = ["east-1", "east-2", "west-1"]\nhosts = ["pier", "quay"]\n'


class InAFolder(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.environment = {"PATH": "/usr/bin:/bin", "HOME": str(self.folder), "TERM": "xterm"}

    def run_here(self, words):
        return subprocess.run(
            words, cwd=self.folder, env=self.environment, capture_output=True, text=True, timeout=90
        )

    def tidal(self, line, status=0):
        done = self.run_here([TIDAL, *shlex.split(line)])
        self.assertEqual(done.returncode, status, f"tidal {line}: {done.stderr}")
        return done

    def make_site(self):
        self.tidal(NEW_SITE + " --gateways 10.0.8.1")
        with open(self.folder / "site/array.toml", "a") as config:
            config.write(NAMES)

    def on_a_terminal(self, words, keys="", until=None):
        """What the program shows until it ends, or until it shows `until`."""
        child, terminal = pty.fork()
        if child == 0:
            os.chdir(self.folder)
            os.execvpe(words[0], words, self.environment)
        shown, deadline = "", time.monotonic() + 60
        try:
            while time.monotonic() < deadline and not (until and re.search(until, shown)):
                if select.select([terminal], [], [], 1)[0]:
                    shown += os.read(terminal, 65536).decode(errors="replace")
                if keys and "ready>" in shown:
                    os.write(terminal, keys.encode())
                    keys = ""
        except OSError:  # it has ended
            pass
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)
        os.close(terminal)
        return shown


class Help(InAFolder):
    def pages(self, command=""):
        page = self.tidal(command + " --help").stdout
        yield command, page
        for name in re.findall(r"^  ([a-z][a-z-]*)  ", page, re.M):
            yield from self.pages(f"{command} {name}".strip())

    def assert_parses(self, line):
        """Through a real shell, for its braces, quotes and comments."""
        words = re.sub(r" (>|&&|\|) .*", "", line).removeprefix("tidal")
        done = self.run_here(["bash", "-c", f"{TIDAL} --parse-only {words}"])
        self.assertEqual(done.returncode, 0, f"{line}: {done.stderr}")

    def test_every_command_has_an_example_of_its_own_that_parses(self):
        pages = dict(self.pages())
        self.assertIn("alarms shelve", pages)
        for command, page in pages.items():
            with self.subTest(command):
                examples = re.findall(r"^Example: (.*)", page, re.M)
                self.assertTrue(any(each.startswith(f"tidal {command}") for each in examples))
                for example in examples:
                    self.assert_parses(example)
        self.assertEqual(list(self.folder.iterdir()), [], "--parse-only ran something")
        self.tidal("--parse-only set --turbine 1 --power 3", 2)

    def test_every_command_is_listed_under_a_task(self):
        self.assertNotIn("Commands:", self.tidal("--help").stdout, "add it to command_groups")

    def test_a_flag_takes_the_same_kind_of_value_everywhere_and_has_no_unit_in_its_name(self):
        kinds = {}
        for command, page in self.pages():
            for flag, kind in re.findall(r"^  (--[a-z-]+) ?(\S*)", page, re.M):
                kinds.setdefault(flag, set()).add(kind.removesuffix("S"))
                units = r"-(ms|s|seconds|minutes|hours|days|kw|mw|mib)$"
                self.assertNotRegex(flag, units, command)
        # Installed units and scripts rely on these: each is a count or number in one command.
        differing = {"--gateway", "--hosts", "--spares", "--out"}
        self.assertEqual({flag for flag in kinds if len(kinds[flag]) > 1}, differing)

    def test_the_manual_has_every_command(self):
        manual = self.run_here([SOURCE / "deploy/make-manual", TIDAL]).stdout
        self.assertEqual(
            re.findall(r'^\.SS "tidal ?(.*)"', manual, re.M), [name for name, _ in self.pages()]
        )


class Usage(InAFolder):
    def test_earlier_flags_still_parse_and_are_not_shown(self):
        for command, old in [
            ("set --all", "--power-kw 300 --speed-rad-s 1.2"),
            ("restart --all", "--stop 5"),
            ("demo stall-host --host 1", "--for-ms 100"),
            ("alarms shelve x", "--minutes 5"),
            ("history", "--minutes 0.1 --points 5"),
            ("audit", "--hours 1 --text x"),
            ("token add x", "--days 30"),
            ("doctor", "--seconds 5"),
            ("drill x --out y", "--duration 8"),
            ("up", "--spare-after-s 5 --horizon-cycles 3 --ride-through-ms 0 --records-cap-mib 1"),
            ("upgrade --config x --check", "--all"),
        ]:
            self.tidal(f"--parse-only {command} {old}")
            page = self.tidal(command + " --help").stdout
            for flag in re.findall(r"--\S+", old):
                self.assertNotRegex(page, flag + r"\s")

    def test_bad_input_gets_one_line_and_changes_nothing(self):
        self.make_site()
        (self.folder / "calm.toml").write_text(CALM)
        self.tidal("sim calm.toml --out run")
        files = lambda: {path: path.stat().st_mtime_ns for path in self.folder.rglob("*")}
        before = files()
        for line, message in {
            "": "name a command",
            "stauts": '"stauts" is unknown; did you mean status?',
            "token ad": '"ad" is unknown; did you mean add?',
            "set --turbin 1 --run": "did you mean --turbine?",
            "set --run": "give --turbine or --all",
            "set --run --all --turbine 1": "give only one of --turbine or --all",
            "restart --unproven=false": "--unproven takes no value",
            "restart --all=": "--all takes no value",
            "set --all --run=false --power 1kW": "--run takes no value",
            "restore backup --setpoints=no": "--setpoints takes no value",
            "undrain 1 --force=": "--force takes no value",
            "set --run --turbine": "--turbine needs a value",
            "set --all --power 300": "--power: 300 needs a unit",
            "set --all --power 1kW --power-kw 2": "excludes",
            "set --all --power 1kW --power 2kW": "give --power only once",
            "curtail 101%": "101% is out of range",
            "curtail 50 --dir ''": "--dir: give a path",
            "history --minutes 1e9": "out of range",
            "plan --turbines -1 --hosts 3": "--turbines: give a whole number",
            "keys turbine --dir site --turbine east1": "did you mean east-1?",
            "keys turbine --dir site --turbine 0-1": "takes one turbine",
            "retire --dir site --host qauy --reload true": "did you mean quay?",
            "sim calm.toml --out run --trace 5": "there is no turbine 5",
            "campaign --count 2 --trace 0 --keep kept": "one seed",
            "up --turbines 1 --hosts 3 --spares 99": "spare",
        }.items():
            with self.subTest(line):
                done = self.tidal(line, 2)
                self.assertRegex(done.stderr, rf"\Atidal: .*{re.escape(message)}.*\n\Z")
                self.assertEqual(files(), before)

    def test_the_manuals_examples_of_a_speed_are_within_the_default_ratings(self):
        row = re.search(r"^\| speed \|(.*?)\|", (SOURCE / "docs/command-line.md").read_text(), re.M)
        (rad_s,), (rpm,) = (re.findall(rf"([\d.]+){unit}", row[1]) for unit in ("rad/s", "rpm"))
        self.assertLessEqual(max(float(rad_s), float(rpm) * math.pi / 30), 1.204)

    def test_the_builds_laws_are_listed_as_json(self):
        laws = json.loads(self.tidal("law list --build --json").stdout)["laws"]
        self.assertEqual(
            [word for law in laws for word in (law["name"], law["fingerprint"])],
            self.tidal("law list --build").stdout.split(),
        )

    def test_a_simulation_with_tiny_rates_ends(self):
        (self.folder / "rare.toml").write_text(
            CALM + "\noperators = { setpoints_per_s = 1e-12 }\n"
            "event = [{ at_s = 0.5, for_ms = 100, do = 'garbage', target = 'host:0', per_s = 1e-12 }]"
        )
        self.tidal("sim rare.toml --out run")

    def test_a_range_that_an_interrupted_run_has_retired_is_taken_again(self):
        self.tidal(NEW_SITE + " --gateways 10.0.8.1")
        with open(self.folder / "site/array.toml", "a") as config:
            config.write("\n[[stage]]\nin_progress = true\nretire_turbines = [2, 3]\n")
        self.tidal("retire --dir site --turbine 2-3 --check")

    def test_a_leading_zero_is_not_octal(self):
        self.assertEqual(
            self.tidal("plan --turbines 010 --hosts 3").stdout,
            self.tidal("plan --turbines 10 --hosts 3").stdout,
        )


class Completion(InAFolder):
    # What is typed, and the line that Tab makes of it.
    CASES = {
        "tidal undr": "tidal undrain",
        "tidal alarms she": "tidal alarms shelve",
        "tidal set --all --po": "tidal set --all --power",
        "tidal token add x --role en": "tidal token add x --role engineer",
        "tidal retire --dir si": "tidal retire --dir site/",
        "tidal retire --dir site --host q": "tidal retire --dir site --host quay",
        "tidal retire --dir=site --turbine=0,east-1..w": "tidal retire --dir=site "
        "--turbine=0,east-1..west-1",
    }

    def setUp(self):
        super().setUp()
        self.make_site()
        self.environment["PATH"] += f":{TIDAL.parent}"

    def assert_tab_completes(self, shell):
        for typed, completed in self.CASES.items():
            # After Tab, Ctrl-A goes to the start of the line, to have it printed and not run.
            shown = self.on_a_terminal(shell, f"{typed}\tX\x01echo 'got'=\n", r"got=.*\n")
            self.assertRegex(shown, rf"got={re.escape(completed)} ?X")

    def test_in_bash(self):
        (self.folder / "rc").write_text("PS1='ready>'; source <(tidal completion bash)")
        self.assert_tab_completes(["bash", "--rcfile", "rc"])

    def test_in_zsh(self):
        (self.folder / "_tidal").write_text(self.tidal("completion zsh").stdout)
        (self.folder / ".zshrc").write_text(
            "PS1='ready>'; bindkey -e; fpath+=~; autoload compinit; compinit -u"
        )
        self.assert_tab_completes(["zsh"])

    def test_in_fish(self):
        for typed, completed in self.CASES.items():
            script = f"tidal completion fish | source; complete -C '{typed}'"
            offered = self.run_here(["fish", "-c", script]).stdout.splitlines()
            self.assertEqual([each.split("\t")[0] for each in offered], completed.split()[-1:])

    def test_runs_nothing_that_the_line_holds(self):
        self.run_here([TIDAL, "--complete", "tidal status --dir $(touch ran) --turbine "])
        self.assertFalse((self.folder / "ran").exists())


class Files(InAFolder):
    def test_output_that_cannot_be_written_is_a_failure(self):
        done = self.run_here(["sh", "-c", '"$0" --version > /dev/full', TIDAL])
        self.assertEqual(done.returncode, 1)
        self.assertIn("output", done.stderr)

    def test_two_builds_of_one_commit_get_two_package_versions(self):
        def version_of(build):
            (folder := self.folder / build).mkdir()
            scripts = {"tidal": "echo 0.1.0", "tidal-controller": build, "dpkg-buildpackage": "false"}
            for name, line in scripts.items():
                (folder / name).write_text(f"#!/bin/sh\n{line}\n")
                (folder / name).chmod(0o755)
            self.environment["PATH"] = f"{folder}:/usr/bin:/bin"
            self.run_here([SOURCE / "deploy/make-package", folder])
            return (folder / "package/tidal/debian/changelog").read_text().split()[1]

        self.assertNotEqual(version_of("one"), version_of("other"))

    def test_the_manuals_steps_after_a_theft_leave_nothing_that_trusts_the_stolen_gateway(self):
        self.make_site()
        gateway = self.folder / "site/machines/10.0.8.1"
        files = [gateway / "gateway.pem", gateway / "gateway.token", gateway / "authority.crt"]
        stolen = [file.read_bytes() for file in files]
        manual = (SOURCE / "docs/security.md").read_text()
        self.run_here(["sh", "-c", re.search(r"^    (rm .*)\n    tidal init site$", manual, re.M)[1]])
        self.tidal("init site")
        for file in [*files, self.folder / "site/authority.crt"]:
            self.assertNotIn(file.read_bytes(), stolen, file)

    def test_a_library_is_installed_with_the_files_that_it_reads_at_this_site(self):
        self.make_site()
        with open(self.folder / "site/array.toml", "a") as config:
            for blade in (1, 2):
                config.write(f'[[output]]\nname = "pitch_demand_{blade}"\nunit = "deg"\nmin = 0\nmax = 90\n')
        reads = 'void DISCON(float* records) { if (records[27] == 1) fopen("blades.txt", "r"); }'
        for name, text in {"mine.c": f"#include <stdio.h>\n{reads}", "blades.txt": "40", "settings.txt": ""}.items():
            (self.folder / name).write_text(text)
        self.run_here("cc -shared -fPIC -o mine.so mine.c".split())
        self.tidal("law install mine mine.so --input settings.txt --dir site")
        self.assertEqual((self.folder / "site/laws/mine/inputs/blades.txt").read_text(), "40")

    def test_up_refuses_the_folder_of_a_site(self):
        self.make_site()
        self.assertIn("tidal init", self.tidal("up --dir site --turbines 1 --hosts 3", 2).stderr)
        self.assertTrue((self.folder / "site/access.json").exists())


class ForcedColdStart(InAFolder):
    def force(self, afterwards, status, flag=""):
        """Through a gateway that shows the unit blocked, and once it is forced, as `afterwards`."""
        shown = [{"hold": {"formation": 9, "revision": 1, "reason": "locks_unconfirmed"}}]
        orders = self.orders = []

        class Gateway(BaseHTTPRequestHandler):
            def do_GET(self):
                self.send_response(200)
                self.end_headers()
                self.wfile.write(json.dumps(shown[-1]).encode())

            def do_POST(self):
                orders.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                shown.append(afterwards)
                self.do_GET()

            def log_message(self, *_):
                pass

        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Gateway))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        self.environment["TIDAL_TOKEN"] = "secret"
        words = f"force-cold-start --turbine 0 --generation 9 --revision 1 --json {flag}"
        return self.tidal(f"{words} --gateway http://127.0.0.1:{server.server_port}", status)

    def test_succeeds_only_if_the_unit_then_decides(self):
        self.force({"whole_replicas": 2}, status=0)
        self.assertIn("has not started", self.force({"state": "unheard"}, status=1).stderr)

    def test_ends_a_wait_for_the_locks_only_if_it_is_told_to(self):
        self.force({"whole_replicas": 2}, status=0)
        self.assertNotIn("without_gateways", self.orders[0])
        self.force({"whole_replicas": 2}, status=0, flag="--without-gateway 1")
        self.assertEqual(self.orders[0]["without_gateways"], [1])


class ScriptedOrders(InAFolder):
    def scripted_gateway(self, shown, answer, code, added=0):
        """Its URL, and what is posted to it. It has two turbines, and answers other reads with `shown`.
        It has `added` more from the first order on, or fails to list them if that is None."""
        orders, running = [], {"turbines": [{"state": "generating"}] * 2}
        paths = self.paths = []

        class Gateway(BaseHTTPRequestHandler):
            def do_GET(self):
                if orders and added is None:
                    return self.reply(502, {"detail": "no gateway answers"})
                self.reply(200, running if self.path == "/api/v1/status" else shown)

            def do_POST(self):
                orders.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                paths.append(self.path)
                running["turbines"] = [{"state": "generating"}] * (2 + (added or 0))
                self.reply(code, answer(orders[-1]) if callable(answer) else answer)

            def reply(self, code, body):
                self.send_response(code)
                self.send_header("Vary", "Origin")
                if code >= 400:
                    self.send_header("Content-Type", "application/problem+json")
                self.end_headers()
                self.wfile.write(json.dumps(body).encode())

            def log_message(self, *_):
                pass

        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Gateway))
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}", orders

    def orders_of(self, line, shown, answer, code, status, added=0):
        url, orders = self.scripted_gateway(shown, answer, code, added)
        self.environment["TIDAL_TOKEN"] = "secret"
        self.tidal(f"{line} --gateway {url}", status)
        return orders

    def test_an_unlock_names_the_stops_that_were_known_before_it_was_sent(self):
        shown = {"cycle_us": 10_000, "cycles": [7, 7], "known_stops": ["3:0", "5:0"]}
        orders = self.orders_of("unlock --turbine 1", shown, {"detail": "no"}, 403, 2)
        self.assertEqual(orders, [{"turbines": [1], "known_stops": ["5:0"]}])

    def test_a_change_of_the_webhook_names_the_settings_that_it_replaces(self):
        url, _ = self.scripted_gateway({"revision": "7-1"}, {"state": "off"}, 200)
        self.environment["TIDAL_TOKEN"] = "secret"
        self.tidal(f"webhook set --priority low --gateway {url}", 0)
        self.assertEqual(self.paths, ["/api/v1/webhook?if_revision=7-1"])

    def test_a_flag_that_an_older_gateway_lacks_is_named_as_the_cause(self):
        self.environment["TIDAL_TOKEN"] = "secret"
        shown = {"hold": {"formation": 9, "revision": 1, "reason": "locks_unconfirmed"}}
        url, _ = self.scripted_gateway(shown, {"detail": "keep is unknown; use turbines"}, 400)
        for line in (
            "force-cold-start --turbine 0 --generation 9 --revision 1 --json --without-gateway 1",
            "confirm-locks --turbine 0 --reason checked --choose present",
        ):
            self.assertIn("older build", self.tidal(f"{line} --gateway {url}", 2).stderr)

    def test_a_refusal_stands_after_a_gateway_that_has_rejected_the_order(self):
        shown = {"cycle_us": 10_000, "cycles": [7, 7], "known_stops": ["3:0", "5:0"]}
        skipped = {"turbine": 0, "outcome": "refused", "reason": "other_cause"}
        answer = {"id": "00000000000000a1", "results": [skipped]}
        older, _ = self.scripted_gateway(shown, {"detail": "that field is unknown"}, 400)
        line = f"restart --unproven --turbine 0 --gateway {older}"
        self.assertTrue(self.orders_of(line, shown, answer, 200, 0)[0].get("first_attempt"))

    def test_an_order_that_every_gateway_declines_is_refused_in_their_words(self):
        self.environment["TIDAL_TOKEN"] = "secret"
        shown = {"cycle_us": 10_000, "cycles": [7, 7], "known_stops": ["3:0", "5:0"]}
        url, _ = self.scripted_gateway(shown, {"detail": "it is alone", "from": "gateway"}, 503)
        done = self.tidal(f"set --run --turbine 0 --gateway {url}", 1)
        self.assertIn("refused: it is alone", done.stdout)

    def test_a_list_that_is_cut_off_says_so(self):
        self.environment["TIDAL_TOKEN"] = "secret"
        stop = {"id": "0-9", "turbine": 0, "cause": "watchdog", "utc_ms": 0}
        shown = {"stops": [stop], "more": True, "utc_ms": [], "step_ms": 1, "more_events": True}
        url, _ = self.scripted_gateway(shown, {}, 200)
        self.assertIn("earlier ones", self.tidal(f"stops --gateway {url}", 0).stdout)
        self.assertIn("left out", self.tidal(f"history --gateway {url}", 0).stdout)

    def test_a_lock_and_an_unlock_go_to_the_gateway_that_hears_their_turbine(self):
        shown = {"cycle_us": 10_000, "cycles": [7, 7], "known_stops": ["3:0", "5:0"]}
        refused = {"turbine": 1, "outcome": "refused", "reason": "retired"}
        answer = {"id": "00000000000000a1", "holder": "olga", "results": [refused]}
        for line in "lock --reason divers --turbine 1", "unlock --turbine 1":
            deaf, at_deaf = self.scripted_gateway(shown | {"unheard": [1]}, {"detail": "no"}, 403)
            orders = self.orders_of(f"{line} --gateway {deaf}", shown | {"unheard": [0]}, answer, 409, 1)
            self.assertEqual((len(at_deaf), len(orders)), (0, 1))

    def test_a_stop_of_all_reaches_a_turbine_that_is_added_meanwhile(self):
        def saved(order):
            one = {"outcome": "saved", "revision": 1, "start_cycle": 9}
            return {"id": order["id"], "results": [one | {"turbine": each} for each in order["turbines"]]}

        shown = {"cycle_us": 10_000, "cycles": [7, 7, 7]}
        orders = self.orders_of("set --all --stop --json", shown, saved, 200, 0, added=1)
        self.assertEqual({tuple(order["turbines"]) for order in orders}, {(0, 1), (2,)})

    def test_a_lock_is_repeated_at_the_gateway_that_hears_the_turbine_which_it_missed(self):
        def half(heard):
            saved = {"turbine": heard, "outcome": "saved", "revision": 1, "start_cycle": 9}
            missed = {"turbine": 1 - heard, "outcome": "unknown", "reason": "no_answer"}
            answer = {"id": "00000000000000a1", "holder": "olga", "results": [missed, saved] if heard else [saved, missed]}
            return {"cycle_us": 10_000, "cycles": [7, 7], "unheard": [1 - heard]}, answer, 504

        first, at_first = self.scripted_gateway(*half(0))
        at_second = self.orders_of(f"lock --reason divers --all --gateway {first}", *half(1), 0)
        self.assertEqual((len(at_first), len(at_second)), (1, 1))

    def test_a_lock_of_all_fails_if_a_turbine_is_added_meanwhile(self):
        results = [{"turbine": each, "outcome": "saved", "revision": 1, "start_cycle": 9, "confirmed": True} for each in (0, 1)]
        answer = {"id": "0123456789abcdef", "results": results, "holder": "ada", "record": {"outcome": "saved"}}
        for added in 0, 1:
            self.orders_of("lock --all --reason divers --json", {"cycle_us": 10_000, "cycles": [7, 7]}, answer, 200, added, added)

    def test_a_stop_or_lock_of_all_shows_its_outcome_and_fails_if_the_turbines_cannot_be_listed_again(self):
        def saved(order):
            one = {"outcome": "saved", "revision": 1, "start_cycle": 9, "confirmed": True}
            results = [one | {"turbine": each} for each in order["turbines"]]
            return {"id": order.get("id", "0123456789abcdef"), "results": results, "holder": "ada", "record": {"outcome": "saved"}}

        self.environment["TIDAL_TOKEN"] = "secret"
        for line in "set --stop", "lock --reason divers":
            for turbines, status in ("--all", 1), ("--turbine 0-1", 0):
                url, _ = self.scripted_gateway({"cycle_us": 10_000, "cycles": [7, 7]}, saved, 200, added=None)
                done = self.tidal(f"{line} {turbines} --json --gateway {url}", status)
                self.assertEqual([each["outcome"] for each in json.loads(done.stdout)["results"]], ["saved"] * 2)
                self.assertEqual("unknown whether" in done.stderr, status == 1)

    def test_a_refusal_that_will_pass_and_an_unknown_outcome_are_not_called_bad_input(self):
        for code, status in (400, 2), (429, 1), (504, 1):
            self.orders_of("logbook add words", {}, {"detail": "no"}, code, status)

    def test_an_alarm_shows_names_as_they_are_and_why_it_was_shelved(self):
        shelved = {"by": "olga", "until_utc_ms": 0, "reason": "new_sensor f\u00fcr \x1b[2J"}
        alarm = {"id": "a", "raised_utc_ms": 0, "state": "shelved", "message": "WTG_1: oil_heat", "shelved": shelved}
        url, _ = self.scripted_gateway({"counts": {}, "alarms": [alarm], "more": False}, {}, 200)
        self.environment["TIDAL_TOKEN"] = "secret"
        page = self.tidal(f"alarms --show all --gateway {url}").stdout
        self.assertIn("WTG_1: oil_heat", page)
        self.assertIn("new_sensor f\u00fcr ?[2J", page)

    def test_a_locks_reason_is_marked_if_it_may_be_outdated(self):
        lock = {"turbine": 0, "holder": "olga", "reason": "oil", "confirmed": True, "may_be_outdated": True}
        url, _ = self.scripted_gateway({"locks": [lock]}, {}, 200)
        self.environment["TIDAL_TOKEN"] = "secret"
        self.assertIn("may be outdated", self.tidal(f"locks --gateway {url}").stdout)

    def test_an_export_limit_that_gets_no_answer_goes_to_the_next_gateway(self):
        shown = {"cycle_us": 10_000, "cycles": [7, 7], "order": "5-1", "rated_w": 10**6}
        self.environment["TIDAL_TOKEN"] = "secret"
        for code, status in (200, 0), (409, 1):
            dying, _ = self.scripted_gateway(shown, {}, 502)
            sound, orders = self.scripted_gateway(shown | {"unheard": [0]}, {"detail": "nothing was changed"}, code)
            done = self.tidal(f"export-limit 100kW --json --gateway {dying} --gateway {sound}", status)
            self.assertEqual(orders, [{"limit_w": 100_000, "if_order": "5-1"}])
            self.assertEqual("unknown" in done.stderr, code == 409)

    def test_a_rollout_fails_if_a_turbine_that_shows_the_law_has_not_saved_it(self):
        law = {"name": "storm_control", "fingerprint": "1", "held_by": 3, "running": [0], "faulty": []}
        ratings = "power_w speed_urad_s lowest_speed_urad_s torque_nm pitch_rate_deg_s gear_ratio"
        ratings = dict.fromkeys([*ratings.split(), "radius_m", "inertia_kg_m2", "pitch_bandwidth_hz", "efficiency"], 1)
        shown = {"laws": [law], "turbines": 2, "cycle_us": 10_000, "slot_us": 100, "ratings": ratings}
        line = "law rollout storm_control --turbine 0 --untested --json"
        orders = self.orders_of(line, shown, {"detail": "a disk is failing"}, 409, 1)
        self.assertEqual(orders, [{"turbines": [0], "law": "storm_control"}])


class Backups(InAFolder):
    def test_of_another_site_are_refused(self):
        class EmptyArray(BaseHTTPRequestHandler):
            def do_GET(self):
                status = {"turbines": [{"state": "retired"}], "locks": [], "role": "engineer", "by_life": []}
                status["gateways"] = [{"url": "this", "in_touch": True}]
                status |= {"ledger": "current", "batches": [], "gateway": 0, "schedule": "", "cycle_us": 10_000}
                status |= dict.fromkeys(["builds", "hosts", "laws", "formats", "turbine_formats"], [])
                status["gateway_build"] = {"name": "", "format": 13, "laws": []}
                self.send_response(200)
                self.end_headers()
                self.wfile.write(json.dumps(status).encode())

            def log_message(self, *_):
                pass

        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), EmptyArray))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        for site in "own", "other":
            self.tidal(NEW_SITE.replace("site", site) + " --gateways 10.0.8.1")
            access = {"token": "secret", "gateways": [f"http://127.0.0.1:{server.server_port}"]}
            (self.folder / site / "access.json").write_text(json.dumps(access))
        self.tidal("backup copy --dir own")
        self.tidal("restore copy --ledgers --dir own")
        self.assertIn("--other-site", self.tidal("restore copy --ledgers --dir other", 2).stderr)
        self.tidal("restore copy --ledgers --dir other --other-site")
        (self.folder / "own/array.toml").write_text("being edited")
        self.tidal("backup copy --dir own")


class ChoiceOfGateway(InAFolder):
    def setUp(self):
        """The command's clock stands still, so that no stall of the machine ends its patience."""
        super().setUp()
        self.assertIsNotNone(FAKETIME, "this needs libfaketime")
        self.set_clock(0)
        self.environment |= {
            "LD_PRELOAD": str(FAKETIME),
            "FAKETIME_TIMESTAMP_FILE": str(self.folder / "clock"),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "0",
            # Or the sanitizer's allocator reads the clock, and libfaketime allocates: a deadlock.
            "ASAN_OPTIONS": "verify_asan_link_order=0:allocator_release_to_os_interval_ms=-1",
        }

    def set_clock(self, seconds):
        (self.folder / "draft").write_text(f"2027-01-01 00:00:{seconds:06.3f}\n")
        (self.folder / "draft").replace(self.folder / "clock")

    def gateway(self, name, unheard, read_takes_s=0, recorded=0, token="secret"):
        """The option for a gateway that hears all but these turbines, and knows an order `name`."""
        self.environment["TIDAL_TOKEN"] = "secret"
        shown = {"cycle_us": 10_000, "cycles": [7, 7], "unheard": unheard}
        shown |= {"order": name, "rated_w": 10**6}
        recording = {"cycles": [{"cycle": cycle} for cycle in range(recorded)]}
        set_clock = self.set_clock

        class Gateway(BaseHTTPRequestHandler):
            def do_GET(self):
                if self.path != "/healthz" and self.headers["Authorization"] != f"Bearer {token}":
                    return self.answer({"detail": "log in"}, 401)
                if self.path == "/api/v1/export-limit" and read_takes_s:
                    set_clock(read_takes_s)
                    time.sleep(read_takes_s)
                self.answer(recording if "/stops/" in self.path else shown)

            def do_POST(self):
                order = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                if self.path == "/api/v1/session":
                    return self.answer({"token": token, "outcome": "one_copy"}, 201)
                self.answer({"taken_by": name, "if_order": order["if_order"]})

            do_DELETE = do_GET

            def answer(self, body, code=200):
                self.send_response(code)
                self.end_headers()
                self.wfile.write(json.dumps(body).encode())

            def log_message(self, *_):
                pass

        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Gateway))
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        self.addCleanup(server.shutdown)
        return f" --gateway http://127.0.0.1:{server.server_port}"

    def answer_to(self, line):
        return json.loads(self.tidal(line + " --json").stdout)

    def test_reads_and_orders_go_to_the_one_that_hears_most(self):
        gateways = self.gateway("cut off", [0, 1]) + self.gateway("informed", [1])
        self.assertEqual(self.answer_to("status" + gateways)["order"], "informed")
        self.assertEqual(
            self.answer_to("export-limit 100kW" + gateways),
            {"taken_by": "informed", "if_order": "informed"},
        )

    def test_one_that_is_cut_off_does_not_win_by_answering_sooner(self):
        gateways = self.gateway("cut off", [0, 1]) + self.gateway("informed", [], read_takes_s=0.1)
        self.assertEqual(self.answer_to("export-limit" + gateways)["order"], "informed")

    def test_a_login_that_one_gateway_keeps_to_itself_is_made_where_the_turbines_are_heard(self):
        gateways = self.gateway("cut-off", [0, 1], token="a") + self.gateway("informed", [], token="b")
        del self.environment["TIDAL_TOKEN"]
        (self.folder / "password").write_text("slack water at noon")
        self.tidal("login olga --json --password-file password" + gateways)
        self.assertEqual(self.answer_to("export-limit 100kW" + gateways)["taken_by"], "informed")
        self.assertEqual(self.answer_to("logout").get("order"), "informed")

    def test_a_stop_is_exported_from_the_one_that_has_most_of_it(self):
        short = self.gateway("short", [], recorded=15)
        whole = self.tidal("stops --export 0-100" + short + self.gateway("whole", [], recorded=201))
        self.assertEqual((len(whole.stdout.splitlines()), whole.stderr), (202, ""))
        self.assertIn("15 of this stop's 201", self.tidal("stops --export 0-100" + short).stderr)


class BridgePackages(InAFolder):
    def setUp(self):
        """A copy of the program, whose `node` does nothing and whose `npm` counts its runs."""
        super().setUp()
        shutil.copy(TIDAL, self.folder)
        (self.folder / "opcua/node_modules").mkdir(parents=True)
        install = "echo >>../installs; sleep 0.3; cp package-lock.json node_modules/.package-lock.json"
        for name, steps in ("node", ""), ("npm", install):
            (self.folder / name).write_text(f"#!/bin/sh\n{steps}\n")
            (self.folder / name).chmod(0o755)
        self.environment |= {"PATH": f"{self.folder}:/usr/bin:/bin", "TIDAL_TOKEN": "secret"}
        self.list_in("package-lock.json", "2.0", {"": {}, "node_modules/mac": {"optional": True}})

    def list_in(self, file, version, others):
        packages = {"node_modules/stack": {"version": version}} | others
        (self.folder / "opcua" / file).write_text(json.dumps({"packages": packages}))

    def installs_for(self, bridges):
        (self.folder / "installs").write_text("")
        starts = "./tidal opcua --gateway http://127.0.0.1:1 --state state || echo failed & " * bridges
        done = self.run_here(["sh", "-c", starts + "wait"])
        self.assertEqual(done.stdout, "", done.stderr)
        return len((self.folder / "installs").read_text())

    def test_are_kept_whatever_their_date(self):
        self.list_in("node_modules/.package-lock.json", "2.0", {})
        os.utime(self.folder / "opcua/node_modules/.package-lock.json", (0, 0))
        self.assertEqual(self.installs_for(bridges=1), 0)

    def test_of_another_version_are_replaced(self):
        self.list_in("node_modules/.package-lock.json", "1.0", {})
        self.assertEqual(self.installs_for(bridges=1), 1)

    def test_are_installed_once_for_bridges_that_start_together(self):
        self.assertEqual(self.installs_for(bridges=2), 1)


class Terminal(InAFolder):
    def test_progress_is_drawn_on_a_terminal_and_erased_and_a_pipe_gets_none(self):
        (self.folder / "calm.toml").write_text(CALM)
        for line in ["sim calm.toml --out run", "check run", "campaign --seeds 1..2 --jobs 1"]:
            shown = self.on_a_terminal([TIDAL, *line.split()])
            self.assertRegex(shown, r"\[[#.]{20}\] +\d+% \w+", line)
            self.assertNotRegex(shown, r"\[[#.]{20}\][^\r]*\r\n", "a bar was left on the screen")
            self.assertEqual(self.tidal(line).stderr, "")

    def test_a_hint_works_when_pasted(self):
        self.make_site()
        (self.folder / "site").rename(self.folder / "Ada's site")
        said = self.tidal('keys rotate --dir "Ada\'s site"').stdout
        pasted = self.run_here(["sh", "-c", re.search("`(.*)`", said)[1]])
        self.assertIn("Step 2 of 3", pasted.stdout, pasted.stderr)

    def test_no_keyring_is_written_beside_a_config_that_it_may_not_fit(self):
        self.make_site()
        site = self.folder / "site"

        def keys():
            return [file.read_bytes() for file in (site / "site.key", *site.glob("machines/*/keyring"))]

        before = keys()
        with open(site / "array.toml", "a") as config:
            config.write("\n[[stage]]\nturbines = 20\nin_progress = true\n")
        for line in ("keys rotate --dir site", "keys write --dir site"):
            self.assertIn("tidal grow", self.tidal(line, status=2).stderr)
            self.assertEqual(keys(), before)
        self.tidal("init site")
        self.tidal("keys rotate --dir site")


if __name__ == "__main__":
    unittest.main()
