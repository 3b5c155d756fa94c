"""What a node says, and what Vero does, when a real client dies and then the beacon node. `interop/clients` runs this."""

import time
from urllib.parse import urlparse

from network import doctor
from programs import Programs
from real_chain import SLOTS, start_sealcast
from real_shares import SLOT_SECONDS, VALIDATORS, QuietChain
from tap import Tap

KEYS = {"embedded": range(0, 8), "apart": range(8, 16), "lodestar": range(16, 128), "vero": range(128, 136)}
OUTAGE_SECONDS = 20


def test_a_dead_client_and_a_dead_beacon_node_are_told_of_and_vero_does_not_spin(tmp_path):
    with Programs(tmp_path) as programs:
        chain = QuietChain(programs)
        nodes = start_sealcast(programs, chain, KEYS)
        report = lambda name: doctor(tmp_path, f"node-{name}", nodes[name], "--identity", f"{name}.key")
        # Another Vero, for two validators that nobody else runs, whose requests can be counted.
        tap = programs.enter_context(Tap(urlparse(nodes["vero"].url).port, chain.genesis, SLOT_SECONDS))
        programs.vero("counted", tap.url, range(136, 138), nodes["vero"])
        programs.lodestar("direct", chain.taps[0].url, range(138, VALIDATORS), *chain.params)

        chain.sleep_until(SLOTS - 0.1)
        programs.started["lodestar"].kill()
        chain.sleep_until(2 * SLOTS + 0.1)
        assert "112 of its 112 validators failed their latest duty: no vote came" in report("lodestar")
        assert "sealcast_missed_duties_total 112\n" in nodes["lodestar"].get("/metrics").text

        programs.started["beacon"].kill()
        before = len(tap.exchanges("/eth/v1/events"))
        time.sleep(OUTAGE_SECONDS)
        asked = len(tap.exchanges("/eth/v1/events")) - before
        print(f"Vero asked for events {asked} times in {OUTAGE_SECONDS} s")
        assert before > 0 and asked < OUTAGE_SECONDS
        assert nodes["vero"].get("/eth/v1/node/health").status_code == 503
        assert f"no beacon node is usable ({chain.taps[0].url})" in report("vero")
