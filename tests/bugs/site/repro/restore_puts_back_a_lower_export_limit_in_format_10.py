#!/usr/bin/env python3
"""As restore_puts_back_a_replaced_export_limit_in_format_10.py, but the later limit is higher, and the format is not raised."""
from restore_puts_back_a_replaced_export_limit_in_format_10 import case, run

run(lambda: case(later="900kW", raises=False))
