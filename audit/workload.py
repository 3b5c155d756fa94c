"""What the client posts in a slot. It is signed before the run, so that signing does not disturb the timing."""

import eth
from world import COMMITTEES, NODES, ROWS, SLOT, at, home, is_client

SINGLES = "/eth/v2/beacon/pool/attestations"
BATCHES = "/sealcast/v1/batches"
MEMBERSHIPS = "/sealcast/v1/memberships"
BUNDLES = "/eth/v2/validator/aggregate_and_proofs"


def membership_of(batch):
    kept = ("committee_index", "aggregation_bits", "batcher", "batch_seal", "batcher_signature")
    return {"slot": batch["data"]["slot"]} | {key: batch[key] for key in kept}


class Subtree:
    """The client's validators of one committee and home. Each is used for one case, so a wrong count is traceable."""

    def __init__(self, chain, slot, committee, row, posts):
        self.chain, self.slot, self.committee, self.posts = chain, slot, committee, posts
        self.rng = chain.draw("workload", slot, committee, row)
        self.unused = [v for v in chain.committees(slot)[committee] if is_client(v) and home(v) == row]
        self.data = chain.value(slot, int(self.rng.random() < 0.25))

    def take(self, count):
        return [self.unused.pop() for _ in range(count)]

    def timely(self):
        return self.rng.uniform(self.chain.head_time(self.slot) + 0.05, at(self.slot, 1 / 3))

    def post(self, case, path, items, when=None, node=None):
        node = self.rng.choice(NODES) if node is None else node
        self.posts.append({"at": when or self.timely(), "node": node, "case": case, "path": path, "items": items})

    def singles(self, validators, data=None):
        return [self.chain.single(self.committee, v, data or self.data) for v in validators]

    def batch(self, members, batcher=None):
        return self.chain.batch(self.committee, members, self.data, batcher)

    def honest(self):
        self.post("singles", SINGLES, self.singles(self.take(3)))
        self.post("batch", BATCHES, [self.batch(self.take(self.rng.randint(2, 5)))])
        doubled = [(SINGLES, self.singles(self.take(1))), (BATCHES, [self.batch(self.take(2))])]
        for path, items in doubled * 2:
            self.post("doubled", path, items)
        nested = self.take(3)
        self.post("nested", BATCHES, [self.batch(nested)])
        self.post("nested", SINGLES, self.singles(nested[1:2]))
        if self.rng.random() < 0.25:
            a, b, both, c = self.take(4)
            when = self.timely()
            self.post("overlapping", BATCHES, [self.batch([a, b, both])], when)
            self.post("overlapping", BATCHES, [self.batch([c, both])], self.rng.choice([when, None]))
        announced, node = self.batch(self.take(2)), self.rng.choice(NODES)
        self.post("announced", MEMBERSHIPS, [membership_of(announced)], at(self.slot, 0.005), node)
        self.post("announced", BATCHES, [announced], node=node)

    def late(self, calm):
        if not calm:
            self.post("late", SINGLES, self.singles(self.take(1)), at(self.slot, self.rng.uniform(0.34, 0.99)))
            self.post("late", BATCHES, [self.batch(self.take(2))], at(self.slot, self.rng.uniform(0.34, 0.75)))
        end = at(self.slot + 1)
        self.post("at the edge", SINGLES, self.singles(self.take(1)), end + self.rng.uniform(-0.02, 0.01))
        if self.rng.random() < 0.5:
            self.post("too late", SINGLES, self.singles(self.take(1)), end + self.rng.uniform(0, SLOT / 4))
        else:
            self.post("too late", BATCHES, [self.batch(self.take(2))], end + self.rng.uniform(0, SLOT / 4))

    def hostile(self, stranger):
        """One forgery or trick. `stranger` has another home."""
        a, b, c = self.take(3)
        slot, committee, signed = self.slot, self.committee, self.chain.messages
        vote, seal = signed.vote(self.data), signed.seal(slot, committee, a)
        [single, second], batch = self.singles([a, b]), self.batch([a, b])
        false_seal = batch | {"batch_seal": eth.sign([a], seal)}

        def off_by(item, validator, error):
            return item | {"signature": eth.sign_with(eth.secret(validator) + error, vote)}

        def sealed(*duty):
            return [(BATCHES, [batch | {"batch_seal": eth.sign([a, b], signed.seal(*duty))}])]

        packed = {"aggregation_bits": batch["aggregation_bits"], "data": self.data, "signature": batch["signature"]}
        packed["committee_bits"] = eth.to_hex((1 << committee).to_bytes(8, "little"))
        proof = {"aggregator_index": str(a), "aggregate": packed, "selection_proof": single["signature"]}
        other_membership = {"batcher_signature": self.batch([a, c])["batcher_signature"]}
        cases = {
            "forged beside genuine": [(SINGLES, [off_by(single, a, 1), second])],
            "forged before genuine": [(SINGLES, [off_by(single, a, 1)]), (SINGLES, [single])],
            "errors that cancel": [(SINGLES, [off_by(single, a, 7), off_by(second, b, -7)])],
            "identity": [(SINGLES, [single | {"signature": eth.IDENTITY}])],
            "wrong committee": [(SINGLES, [single | {"committee_index": str((committee + 1) % COMMITTEES)}])],
            "unknown value": [(SINGLES, self.singles([a], self.chain.value(slot, 2)))],
            "a member did not vote": [(BATCHES, [batch | {"signature": single["signature"]}])],
            "a member counted twice": [(BATCHES, [batch | {"signature": eth.sign([a, b, b], vote)}])],
            "a member did not seal": [(BATCHES, [false_seal])],
            "sealed another batcher": sealed(slot, committee, b),
            "sealed another slot": sealed(slot + 1, committee, a),
            "batcher is no member": [(BATCHES, [self.batch([a, b], c)])],
            "another membership": [(BATCHES, [batch | other_membership])],
            "false announcement": [(MEMBERSHIPS, [membership_of(false_seal)]), (BATCHES, [false_seal])],
            "false announcement, true batch": [(MEMBERSHIPS, [membership_of(false_seal)]), (BATCHES, [batch])],
            "true announcement, false vote": [(MEMBERSHIPS, [membership_of(batch)]), (BATCHES, [off_by(batch, a, 1)])],
            "spans homes": [(BATCHES, [self.batch([a, b, stranger])])],
            "unsealed bundle": [(BUNDLES, [{"message": proof, "signature": single["signature"]}])],
            "equivocation": [(SINGLES, self.singles([a], self.chain.value(slot, head))) for head in (0, 1)],
        }
        case = self.rng.choice(sorted(cases))
        when, node = self.timely(), self.rng.choice(NODES)
        for step, (path, items) in enumerate(cases[case]):
            self.post(case, path, items, when + step * 0.02, None if case == "equivocation" else node)


def plan(chain, slot, calm):
    """Returns the posts, and the validators that they leave unused, by committee and home. No late votes if calm."""
    posts, unused = [], {}
    for committee in range(COMMITTEES):
        subtrees = [Subtree(chain, slot, committee, row, posts) for row in range(ROWS)]
        strangers = [subtree.take(1)[0] for subtree in subtrees]
        for row, subtree in enumerate(subtrees):
            subtree.honest()
            subtree.late(calm)
            subtree.hostile(strangers[row - 1])
            unused[committee, row] = subtree.unused[::-1]
    return posts, unused
