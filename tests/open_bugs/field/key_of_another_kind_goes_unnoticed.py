"""A gateway gets an owner's gateway.pem in the forms that people make. It must serve, or refuse to
start.
--control leaves out the last form, an RSA key beside the elliptic-curve certificate."""

import re
import subprocess
import time

from _surroundings import CONTROL, TIDAL, main, require


def openssl(*words, text=None):
    return subprocess.run(
        ["openssl", *words], input=text, capture_output=True, text=True, check=True
    ).stdout


def case(folder, make_site):
    site = make_site(gateways=1)
    gateway = site.gateways[0]
    address = site.addresses[gateway]  # on loopback alone it would speak no TLS
    site.edit_config(f'http_address = "{address}"', 'http_address = "0.0.0.0"')
    site.start()
    require(site.serves(), "the site did not start")
    file = site.home(gateway) / "gateway.pem"
    blocks = re.findall(r"(?s)-----BEGIN.*?-----END[^\n]*\n", file.read_text())
    key, certificate = (
        next(each for each in blocks if kind in each) for kind in ("KEY", "CERTIFICATE")
    )
    forms = {
        "CR LF": (key + certificate).replace("\n", "\r\n"),
        "byte order mark": "\ufeff" + certificate + key,
        "two marks": "\ufeff" + key + "\ufeff" + certificate,
        "no line end between": key.rstrip() + certificate,
        "authority first": key + (site.site / "authority.crt").read_text() + certificate,
        "key with a passphrase": openssl("pkey", "-aes256", "-passout", "pass:tide", text=key)
        + certificate,
        "a key of another kind": openssl("genrsa", "2048") + certificate,
    }
    silent = []
    for name, text in list(forms.items())[: -1 if CONTROL else None]:
        site.kill(gateway)
        file.write_text(text, newline="")
        site.launch(gateway)
        time.sleep(2.5)
        asked = subprocess.run(
            [
                TIDAL,
                "status",
                "--gateway",
                site.access["gateways"][0],
                "--ca",
                site.site / "authority.crt",
                "--token-file",
                site.site / "gateway.token",
            ],
            capture_output=True,
            text=True,
        )
        status = site.services[gateway].poll()
        print(
            name,
            "|",
            status,
            asked.returncode,
            asked.stderr.strip()[:150],
            "|",
            site.log(gateway).splitlines()[-1][-110:],
        )
        if status is None and asked.returncode != 0:
            silent.append(name)
            doctor = subprocess.run(
                [TIDAL, "doctor", "--config", file.with_name("array.toml")], capture_output=True
            )
            print("the doctor exits with", doctor.returncode)
    return (
        bool(silent),
        f"forms with which the gateway starts, says nothing and serves nobody: {silent}",
    )


main(case)
