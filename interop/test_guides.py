"""Runs the commands that the guides print.

A guide's ```sh blocks run in order in one bash, which stops at the first failure. It starts in an empty folder with
`sealcast` and the examples on its path and links to the repository's folders. Whatever is left running is stopped at the end. A block
that cannot run here, such as one that needs systemd, is fenced as ```bash.
"""

import contextlib
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from network import REPO, SEALCAST, wait_for

GUIDES = sorted((REPO / "docs" / "guides").glob("*.md"))
LINKED = ["docs", "etc", "examples", "interop", "scenarios"]


def commands(guide):
    return "".join(re.findall(r"^```sh\n(.*?)^```", guide, re.MULTILINE | re.DOTALL))


def private_network():
    """A command prefix that gives a guide its usual ports to itself. Without the right to, they must be free."""
    prefix = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    allowed = shutil.which("unshare") and subprocess.run([*prefix, "true"], capture_output=True).returncode == 0
    return prefix if allowed else []


def run(script, folder, private=True):
    for name in LINKED:
        (folder / name).symlink_to(REPO / name)
    path = f"{Path(SEALCAST).parent}:{Path(SEALCAST).parent / 'examples'}:{os.environ['PATH']}"
    shell = subprocess.Popen(
        [*(private_network() if private else []), "bash", "-exo", "pipefail", "-c", script],
        cwd=folder,
        env=os.environ | {"PATH": path, "SEALCAST_REPO": str(REPO), "no_proxy": "*"},
        stdin=subprocess.DEVNULL,
        start_new_session=True,
    )
    try:
        return shell.wait(timeout=180)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGTERM)
        shell.wait()
        # The next guide uses the same ports.
        wait_for("the guide's programs to stop", lambda: not running(shell.pid))
        for log in folder.glob("*.log"):
            print(f"--- {log.name}\n{log.read_text()}")


def running(group):
    states = subprocess.run(["ps", "-A", "-o", "pgid=,stat="], capture_output=True, text=True, check=True).stdout
    return re.search(rf"^\s*{group}\s+[^Z\s]", states, re.MULTILINE)


@pytest.mark.parametrize("guide", GUIDES, ids=lambda guide: guide.stem)
def test_the_commands_work(guide, tmp_path):
    script = commands(guide.read_text())
    assert script, "it has no ```sh block"
    assert run(script, tmp_path) == 0


def test_a_command_that_fails_is_noticed(tmp_path):
    assert run(commands("```sh\nsealcast no-such-command | cat\n```\n```sh\ntrue\n```\n"), tmp_path) != 0
