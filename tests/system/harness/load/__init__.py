"""The operator load: every kind of client that an audit or a benchmark puts on an array.

Each kind is a `ClientProcess`, and makes its calls through a `Client` (see ../client.py). It judges
nothing, and only records what it sent and got.
"""

from harness.load.accounts import AccountClients
from harness.load.feeds import FeedReaders
from harness.load.mixed import MixedClients
from harness.load.orders import Editors, Operators, RaceClients
from harness.load.process import ClientProcess, finish
from harness.load.steady import SteadyOperators

__all__ = [
    "AccountClients",
    "ClientProcess",
    "Editors",
    "FeedReaders",
    "MixedClients",
    "Operators",
    "RaceClients",
    "SteadyOperators",
    "finish",
]
