// The part of a node's page that says what became of its own votes.

import { byId, cell, drawRows, element, percent, poll, sentence, setText, shareOf, whole, words } from "./draw.js";

const MOODS = {
  in_block: "good", delivered: "good", counted: "good",
  late: "bad", unconfirmed: "bad", left_out: "bad", refused: "bad", not_signed: "bad", missed: "bad",
};
const SIGNS = { good: "✓", bad: "✕", quiet: "?" };
const moodOf = (outcome) => MOODS[outcome] ?? "quiet";
const BLOCK_STATES = { waiting: "waiting for a block", missing: "in no block" };
const blockStory = ({ state, slot, delay }) =>
  BLOCK_STATES[state] ?? `in block ${slot}, ${delay} ${delay === 1 ? "slot" : "slots"} later`;
/** Beside a beacon chain, a vote is not green until a block holds it. */
const moodOfVote = ({ outcome, block }) => (block?.state === "waiting" && MOODS[outcome] === "good" ? "quiet" : moodOf(outcome));

const question = byId("question");
let lastSlot;
/** Counts questions, so that a slow answer cannot replace a later one's. */
let asked = 0;
/** What is wrong with the last slot, or else with validators' latest duties, which may be many slots back. */
const alarms = {};

function drawAlarm() {
  const alarm = alarms.slot || alarms.validators;
  byId("alarm").hidden = !alarm;
  if (alarm) setText({ alarm });
}

async function ask() {
  const turn = ++asked;
  const [id, slot] = [question.validator.value.trim(), question.slot.value || lastSlot];
  const failure = (message) => [element("p", { className: "bad" }, sentence(message))];
  let shown = failure("no slot has ended yet; name one");
  if (slot !== undefined) {
    shown = await fetch(`sealcast/v1/votes/${slot}?${new URLSearchParams({ id })}`)
      .then((reply) => reply.json())
      .then(({ data, message }) => (data ? data.flatMap(describe) : failure(message)))
      .catch(() => failure("the node does not answer"));
  }
  if (turn === asked) byId("answer").replaceChildren(...shown);
}

function describe({ validator, slot, outcome, message, submitted_ms, confirmed_ms, confirmed_by, block }) {
  const steps = [`Validator ${validator}, slot ${slot}`];
  if (submitted_ms !== null) steps.push(`submitted ${whole(submitted_ms)} ms in`);
  if (confirmed_by !== null) {
    const word = ["delivered", "late"].includes(outcome) ? "shown" : block ? "confirmed" : "acknowledged";
    steps.push(`${word} by node ${confirmed_by} at ${whole(confirmed_ms)} ms`);
  }
  if (block) steps.push(blockStory(block));
  return [
    element("b", { className: moodOfVote({ outcome, block }) }, words(outcome)),
    element("p", {}, sentence(message)),
    element("p", { className: "quiet" }, steps.join(" · ")),
  ];
}

function drawValidators({ total, failing, failure, validators }) {
  const mark = (validator, { slot, outcome, reason, block }) => {
    const story = outcome === "in_block" ? [] : [words(outcome), words(reason)];
    if (block) story.push(blockStory(block));
    const [mood, title] = [moodOfVote({ outcome, block }), `Slot ${slot}: ${story.join(", ")}`];
    const button = element("button", { className: `vote ${mood}`, title, ariaLabel: title }, SIGNS[mood]);
    Object.assign(button.dataset, { validator, slot });
    return button;
  };
  const row = ({ validator, duties, arrived, latest }) => [
    cell(validator),
    cell(`${arrived} of ${duties}`),
    element("td", {}, ...latest.map((vote) => mark(validator, vote))),
  ];
  const shown = validators.length < total ? `; here are the ${validators.length} that failed most` : "";
  setText({ "validators-note": `${whole(total)} have lately had a duty here${shown}. Choose a vote for its story.` });
  drawRows("validators", validators, row, "None: no signer has voted through this node.");
  alarms.validators = failure && `${whole(failing)} of ${whole(total)} validators failed their latest duty. ${sentence(failure.message)}`;
  drawAlarm();
}

function drawSlots(slots) {
  const own = ({ own_votes, own_votes_arrived, own_votes_in_blocks, failure, lateness }) => {
    if (!own_votes) return cell("none", "quiet");
    const inBlocks = own_votes_in_blocks === null ? "" : `, ${whole(own_votes_in_blocks)} in blocks`;
    const text = `${whole(own_votes_arrived)} of ${whole(own_votes)} arrived${inBlocks}`;
    const isWell = own_votes_in_blocks === null ? own_votes_arrived : own_votes_in_blocks === own_votes;
    const trouble = failure ?? lateness;
    return trouble ? cell(`${text}: ${words(trouble.reason)}`, "bad") : cell(text, isWell ? "good" : "quiet");
  };
  const row = (slot) => [
    cell(slot.slot),
    cell(percent(shareOf(slot.votes, slot.voters))),
    cell(slot.last_vote_ms === null ? "–" : `${whole(slot.last_vote_ms)} ms`),
    cell(slot.peers),
    own(slot),
    cell(whole(slot.votes_refused), "quiet"),
  ];
  drawRows("slots", slots, row, "None has ended yet.");

  const [last] = slots;
  lastSlot = last?.slot;
  const count = last && `${whole(last.own_votes_failed)} of ${whole(last.own_votes)} own votes`;
  alarms.slot = last?.failure && `${count} did not arrive in slot ${last.slot}. ${sentence(last.failure.message)}`;
  drawAlarm();
}

question.addEventListener("submit", (event) => {
  event.preventDefault();
  ask();
});
byId("validators").addEventListener("click", ({ target: { dataset } }) => {
  if (!dataset.slot) return;
  [question.validator.value, question.slot.value] = [dataset.validator, dataset.slot];
  ask();
});
poll("sealcast/v1/slots", 1000, drawSlots);
poll("sealcast/v1/validators", 2000, drawValidators);
