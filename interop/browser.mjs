// Chromium, for the tests of the live pages.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

export function launch() {
  const executablePath = execFileSync("which", [process.env.CHROMIUM ?? "chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath, args: ["--disable-quic", "--no-proxy-server"] });
}

/** Opens a page for `look`, and fails if a script of that page does. */
export async function withPage(url, look) {
  const browser = await launch();
  try {
    const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
    const problems = [];
    page.on("pageerror", (error) => problems.push(error.message));
    await page.goto(url);
    await look(page, (selector, hasText) => page.locator(selector, { hasText }).first().waitFor());
    assert.deepEqual(problems, []);
  } finally {
    await browser.close();
  }
}
