#!/usr/bin/env python3
"""The command line and a small array among ordinary things: proxies, name servers, pipes, links,
and text from other systems. It runs with a network and an /etc/hosts of its own."""

import http.client
import json
import os
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import unittest
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from unittest import mock
from urllib.parse import urlsplit

from harness.launcher import ROOT, LocalArray

TIDAL = Path(os.environ.get("TIDAL_BINARY_DIR", ROOT / "build")) / "tidal"
# The resolver puts ::1 before 127.0.0.1.
HOSTS = "127.0.0.1 localhost proxy.test\n::1 several.test\n127.0.0.1 several.test\n"
# So a command that waits for the silent name server outlasts COMMAND_LIMIT_S.
RESOLVER = "nameserver 127.0.0.1\noptions timeout:30 attempts:5\n"
COMMAND_LIMIT_S = 25
PASSWORD = "slack water at noon"


def answering(status, content_type, body):
    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_response(status)
            self.send_header("Content-Type", content_type)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body.encode())

        do_POST = do_GET

        def log_message(self, *_):
            pass

    return Proxy


class ServerOnIpv6(ThreadingHTTPServer):
    address_family = socket.AF_INET6


def refusing_changes(status, port):
    """A proxy for the gateway at `port`, whose errors are as like a gateway's as any could be."""

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            with closing(http.client.HTTPConnection("127.0.0.1", port)) as link:
                headers = {"Authorization": self.headers["Authorization"]}
                link.request("GET", self.path, None, headers)
                reply = link.getresponse()
                self.answer(reply.status, "application/json", reply.read())

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.answer(status, "application/problem+json", b'{"detail": "by policy"}')

        def answer(self, code, kind, body):
            self.send_response(code)
            self.send_header("Vary", "Origin")
            self.send_header("Content-Type", kind)
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    return Proxy


def setUpModule():
    global folder, array
    folder = Path(unittest.enterModuleContext(tempfile.TemporaryDirectory()))
    os.environ["XDG_STATE_HOME"] = str(folder)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for name, text in ("hosts", HOSTS), ("resolv.conf", RESOLVER):
        (folder / name).write_text(text)
        subprocess.run(["mount", "--bind", folder / name, f"/etc/{name}"], check=True)
    unittest.enterModuleContext(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", 53))
    array = LocalArray(TIDAL, folder, turbines=2, hosts=3)
    array.start()
    unittest.addModuleCleanup(array.stop)
    os.environ["TIDAL_TOKEN"] = array.access["token"]


class WithAnArray(unittest.TestCase):
    def setUp(self):
        self.url = array.access["gateways"][0]
        self.port = urlsplit(self.url).port
        self.link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=COMMAND_LIMIT_S)
        self.addCleanup(self.link.close)

    def tidal(self, *words, status=0, piped=b""):
        words = [TIDAL, *map(str, words)]
        done = subprocess.run(
            words, cwd=folder, input=piped, capture_output=True, timeout=COMMAND_LIMIT_S
        )
        self.assertEqual(done.returncode, status, done.stderr)
        return (done.stdout if status == 0 else done.stderr).decode()

    def call(self, method, path, body=None):
        headers = {"Authorization": f"Bearer {array.access['token']}"}
        self.link.request(method, f"/api/v1/{path}", body and json.dumps(body), headers)
        reply = self.link.getresponse()
        return reply.status, json.load(reply)

    def serve(self, server):
        self.enterContext(server)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        self.addCleanup(server.shutdown)
        return server.server_port


class Routes(WithAnArray):
    def assert_orders_pass(self, *urls):
        """Each kind has its own way of choosing a gateway."""
        gateways = [word for url in urls for word in ("--gateway", url)]
        self.assertIn("saved", self.tidal("set", "--all", "--stop", "--json", *gateways))
        for line in "logbook add Stopped", "lock --turbine 1 --reason divers", "unlock --turbine 1":
            self.tidal(*line.split(), *gateways)
        self.tidal("export-limit", "off", *gateways)

    def test_a_proxy_whose_gateway_is_dead_is_passed_over(self):
        problem = "application/problem+json", '{"detail": "no upstream"}'
        for answer in [
            (502, "text/html", "<h1>Bad Gateway</h1>"),
            (504, "application/json", '{"message": "The upstream server is timing out"}'),
            (403, "text/plain", "Forbidden"),
            *((status, *problem) for status in (401, 403, 500, 504)),
            (200, "text/html", "<h1>Welcome to nginx!</h1>"),
        ]:
            with self.subTest(answer):
                port = self.serve(ThreadingHTTPServer(("127.0.0.1", 0), answering(*answer)))
                self.assert_orders_pass(f"http://127.0.0.1:{port}", self.url)

    def test_a_proxy_that_lets_only_reads_through_keeps_nothing_from_being_lowered(self):
        for status in 400, 401, 403, 408, 429, 500, 503, 504:
            with self.subTest(status):
                proxy = ThreadingHTTPServer(("127.0.0.1", 0), refusing_changes(status, self.port))
                urls = "--gateway", f"http://127.0.0.1:{self.serve(proxy)}", "--gateway", self.url
                for line in "set --all --stop", "curtail 50", f"export-limit {999 - status}kW":
                    self.tidal(*line.split(), *urls)
                self.tidal("lock", "--turbine", 1, "--reason", "divers", *urls)
                self.tidal("unlock", "--turbine", 1, "--gateway", self.url)

    def test_a_silent_name_server_delays_no_other_route(self):
        self.assert_orders_pass("http://unanswered.test:8080", f"http://localhost:{self.port}")

    def test_a_names_first_address_may_hang(self):
        self.enterContext(socket.create_server(("::1", self.port), family=socket.AF_INET6))
        self.assert_reaches_by_second_address()

    def test_a_names_first_address_may_be_a_failing_proxy(self):
        self.serve(ServerOnIpv6(("::1", self.port), answering(502, "text/html", "")))
        self.assert_reaches_by_second_address()

    def assert_reaches_by_second_address(self):
        """A gateway without TLS answers only to localhost and its own name."""
        (folder / "hosts").write_text("::1 localhost\n127.0.0.1 localhost\n")
        self.addCleanup((folder / "hosts").write_text, HOSTS)
        self.assert_orders_pass(f"http://localhost:{self.port}")

    def test_a_webhook_goes_to_a_names_next_address(self):
        port = self.serve(ThreadingHTTPServer(("127.0.0.1", 0), answering(200, "text/plain", "")))
        self.serve(ServerOnIpv6(("::1", port), answering(502, "text/html", "")))
        self.tidal("webhook", "set", f"http://several.test:{port}/")
        self.addCleanup(self.tidal, "webhook", "off")
        self.assertIn("Delivered", self.tidal("webhook", "test"))

    def test_a_tls_proxy_is_told_the_name(self):
        key, certificate = folder / "proxy.key", folder / "proxy.crt"
        make = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=proxy.test"
        make += f" -keyout {key} -out {certificate}"
        subprocess.run(make.split(), check=True, capture_output=True)
        named = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        named.load_cert_chain(certificate, key)
        refusal = ssl.ALERT_DESCRIPTION_UNRECOGNIZED_NAME
        named.sni_callback = lambda _, name, __: None if name == "proxy.test" else refusal
        proxy = ThreadingHTTPServer(("127.0.0.1", 0), answering(200, "application/json", "{}"))
        proxy.socket = named.wrap_socket(proxy.socket, server_side=True)
        url = f"https://proxy.test:{self.serve(proxy)}"
        self.tidal("audit", "--json", "--gateway", url, "--ca", certificate)


class Http(WithAnArray):
    def test_a_body_that_is_held_back_is_asked_for(self):
        body = b'{"turbines": [1], "run": false}'
        head = f"POST /api/v1/setpoints HTTP/1.1\r\nContent-Length: {len(body)}\r\n"
        head += f"Authorization: Bearer {array.access['token']}\r\nExpect: 100-Continue\r\n\r\n"
        with socket.create_connection(("127.0.0.1", self.port), COMMAND_LIMIT_S) as link:
            link.sendall(head.encode())
            self.assertEqual(link.recv(100), b"HTTP/1.1 100 Continue\r\n\r\n")
            link.sendall(body)
            self.assertIn(b" 200 ", link.recv(100))

    def test_head_is_get_without_the_body(self):
        with socket.create_connection(("127.0.0.1", self.port), COMMAND_LIMIT_S) as link:
            link.sendall(b"HEAD /healthz HTTP/1.1\r\n\r\n")
            link.sendall(b"GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n")
            head, get, body = link.makefile("rb").read().split(b"\r\n\r\n")
        for headers in head, get:
            self.assertTrue(headers.startswith(b"HTTP/1.1 200"), headers)
            self.assertIn(b"Content-Length: %d" % len(body), headers)

    def test_a_proxy_is_asked_not_to_hold_back_the_stream(self):
        headers = {"Authorization": f"Bearer {array.access['token']}"}
        self.link.request("GET", "/api/v1/stream", None, headers)
        self.assertEqual(self.link.getresponse().getheader("X-Accel-Buffering"), "no")

    def test_the_consoles_port_outlasts_a_restart(self):
        before = array.access
        array.stop()
        array.start()
        for key in "gateways", "modbus_port":
            self.assertEqual(array.access[key], before[key])
        array.stop()
        with socket.create_server(("127.0.0.1", self.port)):
            array.start()
        self.assertNotEqual(array.access["gateways"][0], self.url)


class Paths(WithAnArray):
    def test_a_backup_is_restored_from_a_pipe_with_any_line_ends(self):
        self.tidal("backup", "piped.backup")
        backup = (folder / "piped.backup").read_bytes()
        for text in backup, backup.replace(b"\n", b"\r\n"):
            counts = self.tidal("restore", "/dev/stdin", "--ledgers", "--json", piped=text)
            self.assertGreater(json.loads(counts)["entries"], 0)
        for text in b"", backup[:-10]:
            why = self.tidal("restore", "/dev/stdin", "--ledgers", piped=text, status=2)
            self.assertIn("cut short", why)

    def test_a_backup_is_written_through_a_link(self):
        (folder / "on-tape").write_text("old")
        (folder / "latest").symlink_to("on-tape")
        self.tidal("backup", "latest")
        self.assertTrue((folder / "latest").is_symlink())
        self.assertIn("turbines", (folder / "on-tape").read_text())

    def test_a_backup_does_not_replace_a_pipe_or_a_broken_link(self):
        os.mkfifo(folder / "fifo")
        (folder / "broken").symlink_to("unmounted/backup")
        for name in "fifo", "broken":
            self.assertIn("name a file", self.tidal("backup", name, status=2))
        self.assertTrue((folder / "fifo").is_fifo() and (folder / "broken").is_symlink())

    def test_a_token_may_come_through_a_pipe(self):
        access = ["--gateway", self.url, "--token-file", "/dev/stdin"]
        self.tidal("history", "--turbine", "A01", *access, piped=array.access["token"].encode())

    def test_a_file_that_is_read_again_may_not_be_a_pipe(self):
        config = (folder / "run/up.toml").read_bytes()
        for line in "host --host 0 --config", "upgrade --check --config", "status --ca":
            self.assertIn("pipe", self.tidal(*line.split(), "/dev/stdin", piped=config, status=2))

    def test_scenarios_that_cannot_be_kept_are_a_failure(self):
        (folder / "kept").mkdir()
        (folder / "kept/seed-1-1.toml").symlink_to("/dev/full")
        why = self.tidal("campaign", "--seeds", "1", "--keep", "kept", status=2)
        self.assertIn("cannot be written", why)


class TypedText(WithAnArray):
    def test_a_token_or_password_may_be_saved_on_windows(self):
        (folder / "token").write_text(array.access["token"] + "\r\n", encoding="utf-8-sig")
        access = ["--gateway", f" {self.url.upper()} ", "--token-file", "token"]
        self.tidal("status", *access)
        (folder / "token").write_text(array.access["token"], encoding="utf-16")
        self.assertIn("UTF-16", self.tidal("status", *access, status=2))

        saved = (PASSWORD + "\r\n").encode("utf-8-sig")
        (folder / "password").write_bytes(saved)
        self.tidal("account", "add", "ada", "--role", "viewer", "--password-file", "password")
        self.tidal("account", "add", "bob", "--role", "viewer", piped=saved)
        for name in "ada", "bob":
            status, _ = self.call("POST", "session", {"name": name, "password": PASSWORD})
            self.assertEqual(status, 201)
        padded = f"{PASSWORD} \r\n".encode()
        self.assertIn("ends with a space", self.tidal("login", "ada", piped=padded, status=2))

    def test_a_whole_number_may_have_a_point(self):
        for limit_w, status in (300000.0, 200), (300000.5, 400), (-1.0, 400), (1e30, 400):
            order = {"turbines": [1.0], "power_limit_w": limit_w}
            self.assertEqual(self.call("POST", "setpoints", order)[0], status, limit_w)

    def test_a_search_ignores_letter_case_in_any_alphabet(self):
        self.tidal("logbook", "add", "Ölwechsel an der Straße")
        for search in "ölwechsel", "o\u0308LWECHSEL", " STRASSE ":
            self.assertIn("Ölwechsel", self.tidal("logbook", "--search", search))
            self.assertIn("Ölwechsel", self.tidal("audit", "--search", search, "--json"))

    def test_a_search_finds_quotes_and_backslashes(self):
        reason = r'see "permit 7" in C:\permits'
        self.call("POST", "lock", {"turbines": [0], "reason": reason})
        self.addCleanup(self.tidal, "unlock", "--turbine", 0, "--gateway", self.url)
        for text in reason, '"permit 7"', r"c:\p":
            self.assertIn("lock", self.tidal("audit", "--search", text, "--gateway", self.url))

    def test_a_filter_that_means_nothing_is_refused(self):
        said = self.tidal("audit", "--outcome", "failed", "--gateway", self.url, status=2)
        self.assertIn("refused, unknown", said)
        for path in "report", "audit", "alarms", "logbook", "stops", "history":
            status, answer = self.call("GET", f"{path}?date=2020-01-01")
            self.assertEqual((status, "date is unknown" in answer["detail"]), (400, True))

    def test_text_in_latin_1_is_refused_as_such(self):
        (folder / "latin").write_bytes("Stillwasser am Öresund".encode("latin-1"))
        for line in "login ada", "account add ada --role viewer":
            words = *line.split(), "--password-file", "latin", "--gateway", self.url
            self.assertIn("must be UTF-8", self.tidal(*words, status=2))

    def test_a_login_outlasts_strangers_wrong_passwords_from_its_address(self):
        self.call("POST", "accounts", {"name": "olga", "role": "viewer", "password": PASSWORD})
        self.enterContext(mock.patch.dict(os.environ, XDG_STATE_HOME=str(folder / "olga")))
        log_in = "login", "olga", "--gateway", self.url
        self.tidal(*log_in, piped=PASSWORD.encode())
        self.tidal("logout")
        while self.call("POST", "session", {"name": "olga", "password": "a guess"})[0] != 429:
            pass
        self.tidal(*log_in, piped=PASSWORD.encode())

    def test_a_length_is_counted_in_characters(self):
        self.tidal("logbook", "add", "ö" * 2000)
        self.tidal("logbook", "add", "ö" * 2001, status=2)
        self.tidal("alarms", "--search", "ö" * 200)
        self.tidal("lock", "--turbine", 0, "--reason", "ö" * 201, status=2)
        self.tidal("lock", "--turbine", 0, "--reason", "ö" * 200)
        self.tidal("unlock", "--turbine", 0)

    def test_a_scenarios_words_may_be_in_any_case(self):
        scenario = "duration_s = 1\narray = { turbines = 1, hosts = 3 }\n[[event]]\nat_s = 0.5\n"
        scenario += 'do = "Pause"\ntarget = " Host:0"\nfor_ms = 20\n'
        self.tidal("sim", "/dev/stdin", "--out", "simulated", piped=scenario.encode())

    def test_a_config_may_be_untidy_but_has_one_spelling_of_a_zone(self):
        hosts = ["10.0.1.1:Süd", "10.0.1.2:Süd", "10.0.2.1:west", "10.0.3.1:east"]
        machines = ["--plants", "10.0.9.1", "--gateways", "10.0.8.1", "--hosts", *hosts]
        self.tidal("init", "site", "--turbines", 4, *machines)
        clean = (folder / "site/array.toml").read_text()

        def plan(old, new, status=0):
            self.assertIn(old, clean)
            text = clean.replace(old, new, 1).encode()
            return self.tidal("plan", "--config", "/dev/stdin", piped=text, status=status)

        for change in ("\nturbines = 4", "\nturbines = 4.0"), ('"10.0.1.1"', '" 10.0.1.1 "'):
            self.assertEqual(plan(*change), plan("", ""))
        self.assertIn("whole number", plan("\nturbines = 4", "\nturbines = 4.5", status=2))
        self.assertIn("without quotes", plan("\nturbines = 4", '\nturbines = "4"', status=2))
        for typed in "süd", "SÜD", "Süd ", "Su\u0308d":
            self.assertIn("letter case or spaces", plan('"Süd"', f'"{typed}"', status=2))


if __name__ == "__main__":
    if "TIDAL_HAS_OWN_HOSTS" not in os.environ:
        os.environ["TIDAL_HAS_OWN_HOSTS"] = "1"
        as_root = [] if os.geteuid() == 0 else ["--map-root-user"]
        os.execvp("unshare", ["unshare", *as_root, "--net", "--mount", sys.executable, *sys.argv])
    unittest.main()
