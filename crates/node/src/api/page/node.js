// One node's page. The event stream times each step; the status fills in what the stream missed.

import * as draw from "./draw.js";

/** By slot: each committee's size, votes and steps, and the steps of their total. */
const slots = new Map();
let status;
let statusReadAt;
/** The slot in which the page was opened. Its curve is incomplete. */
let firstSlot;

const totals = ({ committees }) => ({
  votes: draw.sum(committees.map((committee) => committee.votes)),
  size: draw.sum(committees.map((committee) => committee.size)),
});

function grow(slot, index, votes, ms) {
  const progress = slots.get(slot);
  const committee = progress?.committees[index];
  if (!committee || votes <= committee.votes) return;
  progress.gains.push([ms, votes - committee.votes]);
  committee.votes = votes;
  committee.steps.push([ms, draw.shareOf(votes, committee.size)]);
}

/** The total's steps. Gains come from two sources, so they are put in order here. */
function totalSteps(progress) {
  const { size } = totals(progress);
  let votes = 0;
  return progress.gains.sort((a, b) => a[0] - b[0]).map(([ms, gain]) => [ms, draw.shareOf((votes += gain), size)]);
}

function takeStatus(fresh) {
  [status, statusReadAt] = [fresh, performance.now()];
  for (const { slot, committees } of status.slots) {
    draw.recent(slots, slot, () => ({
      committees: committees.map(({ size }) => ({ size, votes: 0, steps: [] })),
      gains: [],
    }));
    committees.forEach(({ votes, grew_ms }, index) => grow(slot, index, votes, grew_ms));
  }
  const name = status.node === null ? "builder" : `node ${status.node}`;
  if (status.trouble) draw.setState("cannot vote", "bad");
  else draw.setState(status.ready ? "ready" : "catching up", status.ready ? "good" : "");
  draw.byId("trouble").hidden = !status.trouble;
  if (status.trouble) draw.setText({ trouble: draw.sentence(status.trouble) });
  draw.setText({ who: `${name} · ${status.strategy} strategy · ${status.slot_ms / 1000} s slots` });
  const { slot, quorum } = draw.latestQuorum(status) ?? {};
  draw.setText({
    quorum: quorum ? "reached" : "none",
    "quorum-note": quorum
      ? `slot ${draw.whole(slot)}: ${draw.stake(quorum.stake)} of ${draw.stake(quorum.total_stake)} stake`
      : "seen in this slot or the last",
  });
  draw.drawRefusals(status.refusals);
}

function drawPeers(peers) {
  const answers = ({ state }) => state === "answering";
  const row = (peer) => [
    draw.cell(peer.node ?? "guest"),
    draw.cell(peer.shunned ? `shunned, ${peer.state}` : peer.state, answers(peer) ? "good" : "bad"),
    draw.cell(peer.round_trip_ms === null ? "–" : `${peer.round_trip_ms.toFixed(1)} ms`),
    draw.cell([peer.address, peer.region].filter(Boolean).join(" · "), "quiet"),
  ];
  draw.setText({ "peers-note": `${peers.filter(answers).length} of ${peers.length} answer.` });
  const worstFirst = peers.toSorted((a, b) => answers(a) - answers(b) || b.shunned - a.shunned);
  draw.drawRows("peers", worstFirst, row, "None.");
}

function drawStrain({ own_lag_ms, network_lag_ms, shunned }) {
  const lag = `CPU lag is ${own_lag_ms} ms a hop here, and ${network_lag_ms} ms in the network.`;
  draw.setText({ "strain-note": `${shunned.length} shunned for keeping votes back. ${lag}` });
}

function drawBeaconNodes({ beacon_nodes }) {
  const row = ({ name, usable, problem }) => [
    draw.cell(name),
    usable ? draw.cell("usable", "good") : draw.cell(`not usable: ${problem}`, "bad"),
  ];
  draw.byId("beacon").hidden = !beacon_nodes.length;
  draw.drawRows("beacon-nodes", beacon_nodes, row, "None.");
}

function drawSlot() {
  if (!status) return;
  const now = status.since_genesis_ms + performance.now() - statusReadAt;
  if (now < 0) return draw.setText({ "slot-note": `genesis in ${Math.ceil(-now / 1000)} s` });
  const [slot, ms] = [Math.floor(now / status.slot_ms), now % status.slot_ms];
  const progress = slots.get(slot);
  firstSlot ??= slot;
  draw.setText({ slot: draw.whole(slot), "slot-note": `${(ms / 1000).toFixed(1)} s in` });
  if (!progress) return;

  const { committees } = progress;
  const { votes, size } = totals(progress);
  const shares = committees.map((committee) => draw.shareOf(committee.votes, committee.size));
  draw.setText({
    votes: draw.percent(draw.shareOf(votes, size)),
    "votes-note": `${draw.whole(votes)} of ${draw.whole(size)} validators`,
    complete: `${shares.filter((share) => share === 1).length} of ${committees.length}`,
    "complete-note": `the emptiest holds ${draw.percent(Math.min(...shares))}`,
  });
  const previous = slots.has(slot - 1) && totalSteps(slots.get(slot - 1)).at(-1);
  draw.setText({
    previous: previous ? draw.percent(previous[1]) : "–",
    "previous-note": previous ? `last vote counted ${draw.whole(previous[0])} ms in` : "no votes",
  });
  draw.drawTiles(
    draw.byId("committees"),
    committees.map(({ votes, size }, index) => ({
      label: index,
      share: shares[index],
      complete: votes === size,
      title: `Committee ${index}: ${votes} of ${size} votes`,
    })),
  );
  const earlier = [...slots].filter(([at]) => firstSlot < at && at < slot);
  draw.drawSlotChart(status, ms, [
    ...earlier.map(([, old]) => ({ kind: "earlier", steps: totalSteps(old) })),
    ...committees.map(({ steps }) => ({ kind: "part", steps })),
    { kind: "total", steps: totalSteps(progress) },
  ]);
}

new EventSource("sealcast/v1/events?topics=progress").addEventListener("progress", ({ data }) => {
  const { slot, committee_index, votes, at_ms } = JSON.parse(data);
  grow(Number(slot), Number(committee_index), Number(votes), Number(at_ms));
});
draw.poll("sealcast/v1/status?quorum=true", 500, takeStatus);
draw.poll("sealcast/v1/peers", 1000, drawPeers);
draw.poll("sealcast/v1/node", 2000, (about) => {
  drawStrain(about);
  drawBeaconNodes(about);
});
setInterval(drawSlot, 80);
