"""Starts Lodestar, Vero and Lighthouse, with their logs in a folder. All listen on loopback only."""

import contextlib
import importlib
import json
import os
import signal
import subprocess
import sys

from network import ENVIRONMENT, HERE, Node, free_ports, wait_for
from tap import Tap

RECORD = bool(os.environ.get("RECORD"))


def kill_group(leader):
    """Vero's worker would outlive it."""
    with contextlib.suppress(ProcessLookupError):
        os.killpg(leader, signal.SIGKILL)


def genesis_state(node):
    """Lighthouse's client starts only with one, though it reads only these two fields."""
    genesis, preset = node.data("/eth/v1/beacon/genesis"), node.data("/eth/v1/config/spec")["PRESET_BASE"]
    state = importlib.import_module(f"eth_consensus_specs.electra.{preset}").BeaconState
    return state(genesis_time=int(genesis["genesis_time"]), genesis_validators_root=genesis["genesis_validators_root"]).encode_bytes()


class Programs(contextlib.ExitStack):
    """Kills what it has started at the end of its `with`."""

    def __init__(self, folder):
        super().__init__()
        self.folder, self.started = folder, {}

    def start(self, name, *command):
        log = self.enter_context(open(self.folder / f"{name}.log", "a"))
        options = {"cwd": self.folder, "env": ENVIRONMENT | {"no_proxy": "*"}, "stdout": log, "stderr": log}
        process = self.enter_context(subprocess.Popen(list(map(str, command)), process_group=0, **options))
        self.callback(kill_group, process.pid)
        self.started[name] = process
        return process

    def tap(self, name, *settings):
        """What has passed through it is left beside the logs, so that a failure can be traced."""
        tap = self.enter_context(Tap(*settings))
        self.callback(lambda: (self.folder / f"{name}.jsonl").write_text("".join(json.dumps(it) + "\n" for it in list(tap.lines))))
        return tap

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()

    def constants(self, node, name, **more):
        """Writes the node's constants as a client's settings file."""
        constants = node.data("/eth/v1/config/spec") | more
        (self.folder / name).write_text("".join(f"{key}: {value}\n" for key, value in constants.items()))
        return name

    def beacon_node(self, name, api, p2p, *flags):
        """Lodestar's development chain, with the minimal preset: 8 slots an epoch."""
        return self.start(
            name,
            *("lodestar", "dev", "--dataDir", name, "--rest.port", api, "--rest.swaggerUI", "false"),
            *("--listenAddress", "127.0.0.1", "--port", p2p, "--discv5", "false", *flags),
        )

    def lodestar(self, name, url, validators, *flags):
        return self.start(
            name,
            *("lodestar", "validator", "--network", "dev", "--beaconNodes", url, "--dataDir", name),
            *("--interopIndexes", f"{validators[0]}..{validators[-1]}", *flags),
        )

    def lodestar_through(self, name, node, signer_url, *flags):
        """With the keys of a remote signer."""
        return self.start(
            name,
            *("lodestar", "validator", *flags, "--network", "dev", "--beaconNodes", node.url, "--dataDir", name),
            *("--externalSigner.url", signer_url, "--externalSigner.fetch"),
        )

    def web3signer(self, name, validators, node):
        """Its address. `node` gives the constants."""
        [port] = free_ports(1)
        self.start(name, sys.executable, HERE / "web3signer.py", port, validators[0], validators[-1], node.url)
        wait_for("the remote signer", lambda: Node(port).get("/healthcheck").ok)
        return Node(port).url

    def lighthouse_through(self, name, node, signer_url, *flags, url=None):
        """With the keys of a remote signer. `url` stands in for the node's."""
        (self.folder / name / "validators").mkdir(parents=True)
        self.constants(node, f"{name}/config.yaml")
        (self.folder / name / "deposit_contract_block.txt").write_text("0")
        (self.folder / name / "genesis.ssz").write_bytes(genesis_state(node))
        keys = wait_for("the keys", lambda: node.http.get(f"{signer_url}/api/v1/eth2/publicKeys").json())
        definitions = [{"enabled": True, "voting_public_key": key, "type": "web3signer", "url": signer_url} for key in keys]
        (self.folder / name / "validators/validator_definitions.yml").write_text(json.dumps(definitions))
        return self.start(
            name,
            *("lighthouse", "vc", "--testnet-dir", name, "--datadir", name, "--beacon-nodes", url or node.url),
            *("--init-slashing-protection", "--suggested-fee-recipient", "0x" + "11" * 20, *flags),
        )

    def vero(self, name, url, validators, node, *flags):
        """`node` gives the constants."""
        return self.vero_through(name, node, self.web3signer(f"{name}-signer", validators, node), *flags, url=url)

    def vero_through(self, name, node, signer_url, *flags, url=None):
        """`url` stands in for the node's."""
        [metrics], url = free_ports(1), url or node.url
        (self.folder / "no-presets").mkdir(exist_ok=True)
        constants = self.constants(node, f"{name}.yaml", PRESET_BASE=self.folder / "no-presets")
        return self.start(
            name,
            *("vero", "--network", "custom", "--network-custom-config-path", constants, "--beacon-node-urls", url),
            *("--remote-signer-url", signer_url, "--data-dir", name, "--metrics-port", metrics),
            *("--fee-recipient", "0x" + "00" * 20, *flags),
        )
