// Opens a live page in Chromium and checks what a person would see.
// Usage: node live_page.mjs node|network URL COMMITTEES PEERS_OR_NODES [SCREENSHOT.png]

import assert from "node:assert/strict";
import { launch } from "./browser.mjs";

const [kind, url, committees, others, screenshot] = process.argv.slice(2);
const browser = await launch();

try {
  const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => message.type() === "error" && problems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || problems.push(`it fetched ${request.url()}`));
  const exactly = (selector, count) =>
    page.waitForFunction(([s, n]) => document.querySelectorAll(s).length === n, [selector, Number(count)]);

  await page.goto(url);
  await page.locator("#state.good").waitFor();
  await exactly("#committees .tile", committees);

  // It moves: full in one slot, and full again in a later one.
  await exactly("#committees .tile.complete", committees);
  const slot = await page.textContent("#slot");
  await page.waitForFunction((old) => document.getElementById("slot").textContent !== old, slot);
  await page.locator("#votes", { hasText: "100%" }).waitFor();
  await page.locator("#previous", { hasText: "100%" }).waitFor();

  // The curve reaches the top, and the deadlines stand at one third and two thirds.
  const drawn = await page.waitForFunction(() => {
    const boxes = (selector) => [...document.querySelectorAll(selector)].map((shape) => shape.getBBox());
    const top = boxes("line.rule").at(-1);
    const across = ({ x }) => Math.round((300 * (x - top.x)) / top.width);
    return boxes("path.total")[0].y === top.y && boxes("line.deadline").map(across);
  });
  assert.deepEqual(await drawn.jsonValue(), [100, 200]);

  if (kind === "node") {
    await exactly("#peers td.good", others);
    await exactly("#peers td.bad", 0);
    await page.locator("#peers tr", { hasText: /answering\d+\.\d ms\/ip4\/127/ }).first().waitFor();
    await page.locator("#strain-note", { hasText: /^\d+ shunned .* \d+ ms a hop here, and \d+ ms in/ }).waitFor();
    await page.locator("#quorum-note", { hasText: /^slot [\d,]+: \d+ of 512 stake$/ }).waitFor();
    const refusal = page.locator("#refusals tr", { hasText: "slot over" });
    assert.match(await refusal.textContent(), /after its slot had ended/);
  } else {
    await exactly("#nodes .tile.complete", others);
    await page.locator("#quorum", { hasText: `at ${others} of ${others}` }).waitFor();
    await page.locator("#quorum-note", { hasText: "of 256 stake" }).waitFor();
    await exactly("#nodes .tile.down", 1);
  }
  if (screenshot) await page.screenshot({ path: screenshot, fullPage: true });

  await page.setViewportSize({ width: 390, height: 800 });
  await page.waitForFunction(() => document.documentElement.scrollWidth <= window.innerWidth);
  assert.deepEqual(problems, []);

  if (kind === "network") {
    await page.locator("#nodes .tile").first().click();
    await page.locator("#who", { hasText: "node 0" }).waitFor();
  }
  await page.context().setOffline(true);
  await page.locator("#state.bad", { hasText: "not answering" }).waitFor();
} finally {
  await browser.close();
}
