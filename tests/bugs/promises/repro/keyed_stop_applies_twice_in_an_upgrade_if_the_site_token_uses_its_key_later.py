#!/usr/bin/env python3
"""As keyed_stop_applies_twice_if_another_token_used_its_key_at_the_older_gateway.py, but the limit is set after the stop, at the newer
gateway, and with the site token itself."""
from keyed_stop_applies_twice_if_another_token_used_its_key_at_the_older_gateway import main, run

run(lambda folder: main(folder, by_site_token=True))
