// Votes through one node as Lodestar's validator client does, with its own API client, types and SSZ, and reads
// the result from another. Usage: node lodestar.mjs ENTRY_URL OTHER_URL json|ssz

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { PresetName, setActivePreset } from "@lodestar/params/setPreset";
import { bls12_381 } from "@noble/curves/bls12-381.js";

// Lodestar fixes its constants when it is first imported.
setActivePreset(PresetName.mainnet, { SLOTS_PER_EPOCH: 1, MAX_VALIDATORS_PER_COMMITTEE: 16384 });
const { ApiError, WireFormat, getClient } = await import("@lodestar/api");
const { createBeaconConfig, createChainForkConfig } = await import("@lodestar/config");
const { DOMAIN_BEACON_ATTESTER, activePreset } = await import("@lodestar/params");
const { ssz } = await import("@lodestar/types");

const [entryUrl, otherUrl, format] = process.argv.slice(2);
const VALIDATORS = [0, 1, 2, 3, 4, 5];
const BYSTANDER = 6;

const bls = bls12_381.longSignatures;
const hex = (bytes) => `0x${Buffer.from(bytes).toString("hex")}`;
const hashToCurve = (root) => bls.hash(root, "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_");
const sleepUntil = (ms) => new Promise((wake) => setTimeout(wake, ms - Date.now()));

function secretKey(index) {
  const seed = Buffer.alloc(32);
  seed.writeUInt32LE(index);
  const { Fr } = bls12_381.fields;
  return Fr.toBytes(Fr.create(BigInt(hex(createHash("sha256").update(seed).digest().reverse()))));
}

const forks = ["ALTAIR", "BELLATRIX", "CAPELLA", "DENEB", "ELECTRA"];
const chain = createChainForkConfig({
  ...Object.fromEntries(forks.map((fork) => [`${fork}_FORK_EPOCH`, 0])),
  FULU_FORK_EPOCH: Infinity,
  SLOT_DURATION_MS: 4000,
});
const globalInit = { requestWireFormat: WireFormat[format], responseWireFormat: WireFormat[format] };
const [api, other] = [entryUrl, otherUrl].map((baseUrl) => getClient({ baseUrl, globalInit }, { config: chain }));

// Starting up.
const genesis = (await api.beacon.getGenesis()).value();
const config = createBeaconConfig(chain, genesis.genesisValidatorsRoot);
const served = (await api.config.getSpec()).value();
for (const name of ["SLOTS_PER_EPOCH", "MAX_VALIDATORS_PER_COMMITTEE", "MAX_COMMITTEES_PER_SLOT"]) {
  assert.equal(served[name], `${activePreset[name]}`, name);
}
assert.equal(served.SLOT_DURATION_MS, `${chain.SLOT_DURATION_MS}`);
assert.equal(served.ELECTRA_FORK_VERSION, hex(chain.ELECTRA_FORK_VERSION));
assert.equal((await api.node.getSyncingStatus()).value().isSyncing, false);
assert.match((await api.node.getNodeVersion()).value().version, /^Sealcast/);
(await api.node.getHealth()).assertOk();

const keys = [...VALIDATORS, BYSTANDER].map((index) => bls.getPublicKey(secretKey(index)));
const validatorIds = [...keys, bls.getPublicKey(secretKey(1e9))].map((key) => hex(key.toBytes()));
const found = (await api.beacon.postStateValidators({ stateId: "head", validatorIds })).value();
assert.deepEqual(found.map(({ index }) => index), [...VALIDATORS, BYSTANDER]);
assert.ok(found.every(({ status }) => status === "active_ongoing"));

// The slot before: duties.
const startOf = (slot) => genesis.genesisTime * 1000 + slot * chain.SLOT_DURATION_MS;
const slot = Math.ceil((Date.now() + 1000 - startOf(0)) / chain.SLOT_DURATION_MS);
const dutiesReply = await api.validator.getAttesterDuties({ epoch: slot, indices: [...VALIDATORS, BYSTANDER] });
const duties = dutiesReply.value();
const bystander = duties.pop();
assert.deepEqual((await api.validator.getProposerDuties({ epoch: slot })).value(), []);
assert.deepEqual((await api.validator.getSyncCommitteeDuties({ epoch: slot, indices: VALIDATORS })).value(), []);
const subscriptions = duties.map((duty) => ({ ...duty, isAggregator: true }));
(await api.validator.prepareBeaconCommitteeSubnet({ subscriptions })).assertOk();

// The head event, which lets it vote well before one-third slot.
const listening = new AbortController();
const head = await new Promise((resolve, reject) => {
  const onEvent = ({ message }) => message.slot === slot && resolve(message);
  api.events.eventstream({ topics: ["head"], signal: listening.signal, onEvent, onError: reject }).catch(reject);
});
listening.abort();
assert.ok(Date.now() < startOf(slot + 1 / 3), "the head came after the votes were due");
assert.equal(head.previousDutyDependentRoot, dutiesReply.meta().dependentRoot, "it would fetch its duties again");

const data = (await api.validator.produceAttestationData({ slot, committeeIndex: 0 })).value();
assert.equal(hex(data.beaconBlockRoot), head.block);
const attestationDataRoot = ssz.phase0.AttestationData.hashTreeRoot(data);
const domain = config.getDomain(slot, DOMAIN_BEACON_ATTESTER, slot);
const message = hashToCurve(ssz.phase0.SigningData.hashTreeRoot({ objectRoot: attestationDataRoot, domain }));
const vote = ({ validatorIndex, committeeIndex }) => ({
  committeeIndex,
  attesterIndex: validatorIndex,
  data,
  signature: bls.sign(message, secretKey(validatorIndex)).toBytes(),
});
const signedAttestations = duties.map(vote);
(await api.beacon.submitPoolAttestationsV2({ signedAttestations })).assertOk();

// An aggregate with a true vote that is nowhere else is refused, and not counted.
const bundle = ssz.electra.SignedAggregateAndProof.defaultValue();
const { aggregate } = bundle.message;
Object.assign(aggregate, { data, signature: vote(bystander).signature });
const BitArray = aggregate.committeeBits.constructor;
aggregate.aggregationBits = BitArray.fromSingleBit(bystander.committeeLength, bystander.validatorCommitteeIndex);
aggregate.committeeBits.set(bystander.committeeIndex, true);
const publish = (node) => node.validator.publishAggregateAndProofsV2({ signedAggregateAndProofs: [bundle] });
const refusal = (await publish(api)).error();
assert.ok(refusal instanceof ApiError && refusal.status === 400);
assert.match(refusal.message, /has not counted/);

// At two-thirds slot, both nodes have exactly the six votes.
await sleepUntil(startOf(slot + 2 / 3));
const committees = (await other.beacon.getEpochCommittees({ stateId: "head", slot })).value();
for (const node of [api, other]) {
  const counted = [];
  for (const { index, validators } of committees) {
    const reply = await node.validator.getAggregatedAttestationV2({ slot, attestationDataRoot, committeeIndex: index });
    if (reply.status === 404) continue;
    assert.equal(reply.meta().version, "electra");
    const { aggregationBits, committeeBits, signature } = reply.value();
    assert.equal(committeeBits.getSingleTrueBit(), index);
    const voters = aggregationBits.intersectValues(validators);
    assert.ok(bls.verify(signature, message, bls.aggregatePublicKeys(voters.map((voter) => keys[voter]))));
    counted.push(...voters);
    // One whose votes are all counted is taken.
    bundle.message.aggregate = reply.value();
    (await publish(node)).assertOk();
  }
  assert.deepEqual(counted.sort(), VALIDATORS);
}

// A late vote gets the standard's indexed error, which the client can read.
await sleepUntil(startOf(slot + 1.01));
const late = (await api.beacon.submitPoolAttestationsV2({ signedAttestations: [vote(bystander)] })).error();
assert.ok(late instanceof ApiError && late.status === 400);
assert.match(late.message, new RegExp(`slot ${slot} has ended`));
