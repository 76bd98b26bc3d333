"""Whether a turbine that has restarted may run by itself. This one has no retained memory, so its
only proof is the record that it writes as it shuts down."""

import secrets
from collections.abc import Sequence

KEPT_RUNS = 4
REFUTED = 2**32 - 1  # as the unit's last run: a gateway has seen a stop that this turbine has lost


class Run:
    """From one start of the turbine to the next."""

    def __init__(self, proven: Sequence[int] | None, law_may_hold_stop: bool = False) -> None:
        """`proven` are the runs that its proof names: none on an empty disk, None without proof."""
        self.own = secrets.randbelow(REFUTED - 1) + 1
        self.proven = proven
        self.law_may_hold_stop = law_may_hold_stop  # as the last pair said; part of the proof
        self.shown = 0  # in samples
        self.is_admitted = False

    def finds_unproven(self, known: int, is_saved: bool) -> bool:
        """Takes what a majority command says of the unit's last run. True if a stop may be lost."""
        if self.shown:
            self.is_admitted |= known == self.own and is_saved
            return known == REFUTED
        earlier = self.proven or ()
        is_proven = self.proven is not None and (known == 0 or known in earlier)
        self.proven = (*earlier, self.own)[-KEPT_RUNS:] if is_proven else (self.own,)
        self.shown = self.own
        return not is_proven
