// In Chromium, asks node 0's page what became of its votes while its only peer runs, is paused, and runs again.
// Usage: node own_votes_page.mjs URL PID_OF_THE_PEER SCREENSHOT.png

import { withPage } from "./browser.mjs";

const [url, peer, screenshot] = process.argv.slice(2);

await withPage(url, async (page, sees) => {
  const ask = async (validator, slot = "") => {
    await page.getByRole("textbox", { name: "Validator" }).fill(validator);
    await page.getByRole("textbox", { name: "Slot" }).fill(slot);
    await page.getByRole("button", { name: "Ask" }).click();
  };

  const healthy = page.locator("#slots tr", { hasText: /100%.*8 of 8 arrived/ }).first();
  const slot = await healthy.locator("td").first().textContent();
  await sees("#validators-note", "8 have lately had a duty");
  await ask("3", slot);
  await sees("#answer", /^delivered.*Validator 3.*shown by node 1/);
  await ask("12", slot);
  await sees("#answer", /^counted.*through another node/);
  await ask("99");
  await sees("#answer", "There is no validator 99");
  await ask("<img src=x>");
  await sees("#answer", "`id=<img src=x>` is not valid");

  process.kill(Number(peer), "SIGSTOP");
  await sees("#alarm:visible", /8 of 8 own votes did not arrive.*no peer answered/);
  await sees("#peers tr", /^1silent/);
  await sees("#slots tr", /50\.0%.*0 of 8 arrived: no peers/);
  await page.locator("#validators tr").nth(5).getByRole("button", { name: "unknown, no peers" }).first().click();
  await sees("#answer", /^unknown.*check the connection.*Validator 5/);
  await page.screenshot({ path: screenshot, fullPage: true });
  await page.setViewportSize({ width: 390, height: 800 });
  await page.waitForFunction(() => document.documentElement.scrollWidth <= window.innerWidth);

  process.kill(Number(peer), "SIGCONT");
  await sees("#peers tr", /^1answering/);
  await page.locator("#alarm").waitFor({ state: "hidden" });
});
