// The whole network's page, drawn from samples of every node's status.

import * as draw from "./draw.js";

/** By slot: the steps of the average, and of each node. */
const slots = new Map();
/** The slot in which the page was opened. Its curve is incomplete. */
let firstSlot;

const mean = (numbers) => draw.sum(numbers) / numbers.length;
const committeesAt = (node, slot) => node.status?.slots.find((held) => held.slot === slot)?.committees ?? [];

function shareAt(node, slot) {
  const total = (field) => draw.sum(committeesAt(node, slot).map((committee) => committee[field]));
  return draw.shareOf(total("votes"), total("size"));
}

function sumRefusals(nodes) {
  const byReason = new Map();
  for (const refusal of nodes.flatMap((node) => node.status.refusals)) {
    byReason.set(refusal.reason, { ...refusal, count: refusal.count + (byReason.get(refusal.reason)?.count ?? 0) });
  }
  return [...byReason.values()];
}

function drawNodes(nodes, slot) {
  const best = Math.max(...nodes.map((node) => shareAt(node, slot)));
  const tiles = nodes.map((node) => {
    const share = shareAt(node, slot);
    const state = node.status ? `${draw.percent(share)}, ${node.status.peers.length} peers` : "not answering";
    const title = `Node ${node.id} (${node.region}): ${state}`;
    return { label: node.id, share, title, complete: best > 0 && share === best, down: !node.status, href: node.api };
  });
  draw.drawTiles(draw.byId("nodes"), tiles);
}

function drawCommittees(up, slot) {
  const held = up.map((node) => committeesAt(node, slot)).filter((committees) => committees.length);
  const tiles = (held[0] ?? []).map(({ size }, index) => {
    const votes = held.map((committees) => committees[index].votes);
    const [fewest, most] = [Math.min(...votes), Math.max(...votes)];
    const title = `Committee ${index}: nodes hold from ${fewest} to ${most} of its ${size} votes`;
    return { label: index, share: draw.shareOf(fewest, size), title, complete: most > 0 && fewest === most };
  });
  draw.drawTiles(draw.byId("committees"), tiles);
}

function drawQuorum(up) {
  const found = up.map((node) => draw.latestQuorum(node.status)).filter(Boolean);
  if (!found.length) return draw.setText({ quorum: "none", "quorum-note": "seen in this slot or the last" });
  const slot = Math.max(...found.map((it) => it.slot));
  const latest = found.filter((it) => it.slot === slot);
  draw.setText({
    quorum: `at ${latest.length} of ${up.length}`,
    "quorum-note": `in slot ${draw.whole(slot)}: ⅔ of ${draw.stake(latest[0].quorum.total_stake)} stake`,
  });
}

function take({ name, total, nodes }) {
  const up = nodes.filter((node) => node.status);
  draw.setText({
    up: `${up.length} of ${nodes.length}`,
    "up-note": total > nodes.length ? `a sample of all ${draw.whole(total)}` : `${up.filter((node) => node.status.ready).length} ready`,
  });
  if (!up.length) {
    drawNodes(nodes, 0);
    return draw.setState("no node answers", "bad");
  }
  // The median, because a scenario may skew some clocks.
  const now = up.map((node) => node.status.since_genesis_ms).sort((a, b) => a - b)[up.length >> 1];
  const { slot_ms: slotMs, strategy } = up[0].status;
  const [slot, ms] = now < 0 ? [0, 0] : [Math.floor(now / slotMs), now % slotMs];

  const shares = up.map((node) => shareAt(node, slot));
  const progress = draw.recent(slots, slot, () => ({ mean: [], nodes: new Map() }));
  progress.mean.push([ms, mean(shares)]);
  up.forEach(({ id }, index) => progress.nodes.set(id, [...(progress.nodes.get(id) ?? []), [ms, shares[index]]]));

  const lastGrowth = (node) => Math.max(0, ...committeesAt(node, slot - 1).map((committee) => committee.grew_ms));
  draw.setState(now < 0 ? "before genesis" : "live", now < 0 ? "" : "good");
  draw.setText({
    who: `${name} · ${strategy} strategy · ${slotMs / 1000} s slots`,
    slot: draw.whole(slot),
    "slot-note": `${(ms / 1000).toFixed(1)} s in`,
    votes: draw.percent(mean(shares)),
    "votes-note": `the emptiest node holds ${draw.percent(Math.min(...shares))}`,
    previous: draw.percent(mean(up.map((node) => shareAt(node, slot - 1)))),
    "previous-note": `last vote counted ${draw.whole(Math.max(...up.map(lastGrowth)))} ms in`,
  });
  drawQuorum(up);
  drawCommittees(up, slot);
  drawNodes(nodes, slot);
  draw.drawRefusals(sumRefusals(up));
  firstSlot ??= slot;
  const earlier = [...slots].filter(([at]) => firstSlot < at && at < slot);
  draw.drawSlotChart(up[0].status, ms, [
    ...earlier.map(([, old]) => ({ kind: "earlier", steps: old.mean })),
    ...[...progress.nodes.values()].map((steps) => ({ kind: "part", steps })),
    { kind: "total", steps: progress.mean },
  ]);
}

draw.poll("nodes", 200, take);
