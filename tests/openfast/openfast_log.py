"""Reads what OpenFAST itself has logged of a run."""

import sys
from pathlib import Path

ROWS_PER_S = 10


def columns_of(log: Path) -> dict[str, tuple[float, ...]]:
    lines = log.read_text().splitlines()
    header = next(number for number, line in enumerate(lines) if line.startswith("Time"))
    rows = [map(float, line.split()) for line in lines[header + 2 :]]
    return dict(zip(lines[header].split(), zip(*rows)))


def skip_unless_installed(build: Path) -> None:
    if not (build / "openfast/rm1").exists():
        print("SKIPPED: OpenFAST is not installed; with micromamba, run `make openfast`")
        sys.exit(77)
