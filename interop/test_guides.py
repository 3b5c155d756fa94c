"""Runs the commands that the guides print.

A guide's ```sh blocks run in order in one bash, which stops at the first failure. It starts in an empty folder with
`sealcast` and the examples on its path and links to the repository's folders. Whatever is left running is stopped at the end. A block
that needs more than that is fenced as ```bash. The operator's run with stand-ins for what they need, and the others in real_guides.py.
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

OPERATORS = REPO / "docs" / "guides" / "operator.md"
GUIDES = sorted(set(OPERATORS.parent.glob("*.md")) - {OPERATORS})
LINKED = ["docs", "etc", "examples", "interop", "scenarios"]


OTHER_CLIENT = r"""
echo 'another password' > old-password
sealcast keys new --keystores validator_keys --password-file old-password --kdf pbkdf2
jq -n --arg root "$(grep -oPm1 'genesis_validators_root = "\K\w+' network.toml)" \
    '{metadata: {interchange_format_version: "5", genesis_validators_root: $root}, data: []}' > slashing-protection.json
"""
# A machine under root/, whose systemd runs a unit's command until it votes.
MACHINE = r"""
mkdir -p root/usr/local/bin root/etc/systemd/system root/var/lib
rooted() { sed -E "s#(^|[ =])(/(usr|etc|var)/)#\\1$PWD/root\\2#g"; }
sudo() {
    case $1 in
    useradd | chown) ;;
    systemctl)
        kill $(jobs -p); wait
        $(rooted < "root/etc/systemd/system/$4.service" | sed -n 's/^ExecStart=//p') 2> service.log &
        until grep 'slot ended.* votes=4' service.log; do kill -0 $!; sleep 0.2; done ;;
    *) $(echo "$*" | sed 's/ -o sealcast//' | rooted) ;;
    esac
}
"""


def commands(guide, fence="sh"):
    return "".join(re.findall(rf"^```{fence}\n(.*?)^```", guide, re.MULTILINE | re.DOTALL))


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


def test_the_operators_commands_work_with_only_what_the_operators_build_makes(tmp_path):
    guide = OPERATORS.read_text()
    [built] = re.findall(r"`cargo build --release --no-default-features` makes `(\S+)`", guide)
    assert built == "target/release/sealcast"
    (tmp_path / built).parent.mkdir(parents=True)
    (tmp_path / built).symlink_to(Path(SEALCAST).with_name("sealcast-operator"))  # It has the same commands as that build.
    script = commands(guide, "(?:ba)?sh").replace("sealcast keys import ", OTHER_CLIENT + "sealcast keys import ")
    assert run(MACHINE + script, tmp_path) == 0


def test_a_command_that_fails_is_noticed(tmp_path):
    assert run(commands("```sh\nsealcast no-such-command | cat\n```\n```sh\ntrue\n```\n"), tmp_path) != 0
