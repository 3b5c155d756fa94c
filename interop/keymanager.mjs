// Adds, lists and removes a key with Lodestar's own Keymanager client. Usage: node keymanager.mjs URL TOKEN KEYSTORE PASSWORD

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { getClient } from "@lodestar/api/keymanager";
import { config } from "@lodestar/config/default";

const [baseUrl, bearerToken, file, password] = process.argv.slice(2);
const api = getClient({ baseUrl, globalInit: { bearerToken } }, { config });
const keystore = readFileSync(file, "utf8");
const pubkey = `0x${JSON.parse(keystore).pubkey}`;
const statuses = (list) => list.map((it) => it.status);

const imported = await api.importKeystores({ keystores: [keystore, keystore], passwords: [password, password] });
assert.deepEqual(statuses(imported.value()), ["imported", "duplicate"]);
assert.deepEqual((await api.listKeys()).value(), [{ validatingPubkey: pubkey, derivationPath: "", readonly: false }]);
assert.deepEqual((await api.listRemoteKeys()).value(), []);

const removed = (await api.deleteKeys({ pubkeys: [pubkey] })).value();
assert.deepEqual(statuses(removed.statuses), ["deleted"]);
assert.equal(JSON.parse(removed.slashingProtection).data[0].pubkey, pubkey);

const { slashingProtection } = removed;
const again = await api.importKeystores({ keystores: [keystore], passwords: [password], slashingProtection });
assert.deepEqual(statuses(again.value()), ["imported"]);
