"""`audit/today` shows a promise as held only if each of its clauses was played to the end."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

TODAY = Path(__file__).parents[1] / "audit/today"
PASSED = "seed 1\nclause 5 0\nPASS\n"
CRASHED = "seed 1\nTraceback (most recent call last):\n"


@pytest.mark.parametrize(
    ("check", "reports", "shown"),
    [
        ("a, b: clause", {"a": PASSED, "b": PASSED}, "held 10"),
        ("a, b: clause", {"a": PASSED}, "earlier: held 7"),
        ("a, b: clause", {"a": PASSED, "b": CRASHED}, "**DID NOT FINISH:** b"),
        ("a, b: clause", {"a": PASSED, "b": ""}, "**DID NOT FINISH:** b"),
        ("every run: clause", {"a": PASSED, "b": CRASHED}, "**DID NOT FINISH:** b"),
        ("a, b: clause", {"a": "seed 1\nclause 5 2\nFAIL\n", "b": CRASHED}, "**BROKEN** 2 of 5"),
        ("a, b: clause", {"a": "seed 1\nclause 5 0 1\nUNDECIDED\n"}, "**UNDECIDED** 1 of 5"),
        ("a, b: clause", {"a": PASSED, "b": "seed 1\nclause 0 0\nFAIL\n"}, "not tried"),
        ("a: renamed", {"a": PASSED}, "not tried"),
    ],
)
def test_a_promise_is_shown_as_its_runs_left_it(tmp_path, check, reports, shown):
    checklist = tmp_path / "checklist.md"
    checklist.write_text(f"|P1|A promise|B|{check}|held 7|\n")
    for name, text in reports.items():
        (tmp_path / f"{name}.txt").write_text(text)
    subprocess.run([sys.executable, shutil.copy(TODAY, tmp_path), tmp_path], check=True)
    assert checklist.read_text() == f"|P1|A promise|B|{check}|{shown}|\n"
