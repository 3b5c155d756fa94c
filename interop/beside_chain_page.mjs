// In Chromium, reads the page of a node whose only beacon node is down, and one of whose validators no block takes.
// Usage: node beside_chain_page.mjs URL BEACON_NODE_URL SCREENSHOT.png

import { withPage } from "./browser.mjs";

const [url, beaconNode, screenshot] = process.argv.slice(2);

await withPage(url, async (page, sees) => {
  await sees("#state", "cannot vote");
  await sees("#trouble:visible", `No beacon node is usable (${beaconNode})`);
  await sees("#beacon-nodes tr", `${beaconNode}not usable`);
  await sees("#slots tr", "1 of 1 arrived, 1 in blocks");
  await page.getByRole("button", { name: "Slot 2: in block 3, 1 slot later" }).click();
  await sees("#answer", /^in block.*Validator 0.*in block 3, 1 slot later/);
  await page.getByRole("button", { name: "Slot 3: left out, not in block" }).click();
  await sees("#answer", /^left out.*the blocks that followed do not hold it/);
  await page.screenshot({ path: screenshot, fullPage: true });
});
