"""Finds the open bugs' cases in journal/bugs, and knows how each kind is run and judged."""

import re
import sys
from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
WHOLE_MACHINE = "a whole machine of 32 cores"
PARTLY_JUDGED = 3  # an exit status of `tidal sim`
COMPILE_AND_RUN = (
    'cd console && node_modules/.bin/esbuild "test/open-bugs/$0.ts" --bundle --platform=node'
    " --format=esm --packages=external --outdir=build/open-bugs --log-level=warning"
    ' && node "build/open-bugs/$0.js"'
)


class Outcome(Enum):
    SHOWS = "shows"
    DID_NOT_SHOW = "did not show"
    NOT_SET_UP = "not set up"
    TIMED_OUT = "timed out"
    NOT_RUN = "not run"
    NO_CASE = "no case"
    BROKEN = "broken"  # the case itself, which no busy machine explains


@dataclass
class Case:
    name: str
    command: list[str]
    judge: Callable[[int, str], tuple[Outcome, str]]  # from the exit status and the output
    needs: str = ""  # what an ordinary run cannot give it
    needs_sandbox: bool = True  # whether it starts real processes
    has_control: bool = False


@dataclass
class Bug:
    ids: list[str]
    test: str
    cases: list[Case]


def last_line(output: str) -> str:
    return output.strip().rpartition("\n")[2]


def judge_script(status: int, output: str) -> tuple[Outcome, str]:
    """Python also exits with 1 after an exception, so a script must say that the bug showed."""
    verdict = re.search(r"(?m)^BUG: (.*)", output)
    if status == 1 and verdict:
        return Outcome.SHOWS, verdict[1]
    if mistake := re.search(r"\b(Import|ModuleNotFound|Name|Syntax)Error\b.*", output):
        return Outcome.BROKEN, mistake[0]
    return Outcome.NOT_SET_UP if status else Outcome.DID_NOT_SHOW, last_line(output)


def judge_scenario(status: int, output: str) -> tuple[Outcome, str]:
    broken = re.search(r"FAILED.*|some turbines had no command after \d+ s", output)
    if status and broken:
        return Outcome.SHOWS, " ".join(broken[0].split())
    if status in (0, PARTLY_JUDGED):
        return Outcome.DID_NOT_SHOW, ""
    return Outcome.NOT_SET_UP, last_line(output)


def judge_disabled_test(status: int, output: str) -> tuple[Outcome, str]:
    if not re.search(r"\] [1-9]\d* tests? from \d+ test suites? ran", output):
        return Outcome.NOT_SET_UP, "it did not run to its end"
    if "[  SKIPPED ]" in output:
        return Outcome.NOT_SET_UP, "it skipped itself"
    return Outcome.SHOWS if status else Outcome.DID_NOT_SHOW, ""


def judge_console_test(status: int, output: str) -> tuple[Outcome, str]:
    verdict = re.search(r"(?m)^\W*BUG: (.*)", output)
    if status and verdict:
        return Outcome.SHOWS, verdict[1]
    return Outcome.NOT_SET_UP if status else Outcome.DID_NOT_SHOW, ""


@cache
def programs_of_disabled_tests() -> dict[str, str]:
    """Each folder of tests/ is built into one program."""
    return {
        name: f"build/tests/{source.relative_to(ROOT).parts[1]}_tests"
        for source in (ROOT / "tests").rglob("*.cpp")
        for name in re.findall(r"DISABLED_\w+", source.read_text(errors="replace"))
    }


def missing(name: str) -> Case:
    return Case(name, ["true"], lambda *_: (Outcome.BROKEN, "it is missing"), needs_sandbox=False)


def disabled_test(name: str) -> Case:
    if not (program := programs_of_disabled_tests().get(name)):
        return missing(name)
    patterns = f"*{name}:*{name}.*:*{name}/*"
    command = [program, "--gtest_also_run_disabled_tests", f"--gtest_filter={patterns}"]
    return Case(name, command, judge_disabled_test, needs_sandbox=False)


def case_of(quoted: str) -> Case | None:
    """The case that these words name, if any: a bug's file may also quote tests that pass."""
    if disabled := re.search(r"DISABLED_\w+", quoted):
        return disabled_test(disabled[0])
    file = ROOT / quoted
    if not re.fullmatch(r"[\w./-]+", quoted) or file.is_dir():
        return None
    if not file.exists():
        return missing(file.stem) if re.search("open[_-]bugs/", quoted) else None
    stated = re.search(r"(?m)^(?:# |// )?Needs: (.+?)[.\"]*$", file.read_text(errors="replace"))
    needs = stated[1] if stated else ""
    if re.fullmatch(r"tests/open_bugs/.+\.py", quoted):
        command = [sys.executable, "-B", quoted]
        return Case(file.stem, command, judge_script, needs, has_control=True)
    if re.fullmatch(r"(tests/open_bugs/drills|bench/scenarios)/.+\.toml", quoted):
        command = ["sh", "-c", 'build/tidal drill "$0" --out "$TMPDIR/drill"', quoted]
        return Case(file.stem, command, judge_scenario, WHOLE_MACHINE)
    if re.fullmatch(r"tests/open_bugs/.+\.toml", quoted):
        command = ["sh", "-c", 'build/tidal sim "$0" --out "$TMPDIR/sim"', quoted]
        return Case(file.stem, command, judge_scenario, needs)
    if re.fullmatch(r"console/test/open-bugs/.+\.ts", quoted):
        command = ["sh", "-c", COMPILE_AND_RUN, file.stem]
        return Case(file.stem, command, judge_console_test, needs)
    return None


def open_bugs() -> list[Bug]:
    bugs = []
    for file in sorted((ROOT / "journal/bugs").glob("*.md")):
        text = file.read_text()
        if not (head := re.match(r"# ([^:\n]+): .*\n\n\*\*State:\*\* open", text)):
            continue
        test = " ".join(text.partition("**Test:**")[2].partition("**Cost:**")[0].split())
        cases = [case_of(quoted) for quoted in re.findall(r"`([^`]{1,200})`", test)]
        bugs.append(Bug(head[1].split(", "), test, [case for case in cases if case]))
    return bugs
