# Reading users' files and other clients' folders

## Text

A password file that Windows had saved put its byte order mark into a new keystore's password, with no warning (measured). The mark also failed keystores, histories, tokens and host lists, each in its own reader.
All now go through `text`, which is one call of `encoding_rs`. It is a crate of its own because `https` and `chain` both need it, and neither should depend on the other. Bytes in an unknown encoding are refused, since a guess could lock a key under a password that nobody knows.

A keystore that refuses its password is tried once more with the mark. Trying only if the file has one would save that second, but would lock out whoever saves the file again without it.

The parser of event streams, `eventsource-stream` 0.2.3, panics on a leading mark and buffers a line without bound. Dropping one mark is not enough, since a second one panics too. So both of its users share one reader, which decodes first, and bounds an event.
A panic while a beacon node's heads, committees or blocks are read now counts as that node's failure. To end the process was no cure, since the next life would read the same reply.

## Folders

Keystores were told by name and place, so an import left some out in silence, and a history among them stopped a start. They are now told by content, with three exceptions, each of which is named in the output:

| passed over | why |
| --- | --- |
| by a signer: subfolders, and names that do not end in `.json` | Owners switch a key off that way, and it may run elsewhere. Reading those after an upgrade could get it slashed |
| by an import: `NAME.json.SUFFIX` and hidden folders | The same, and `DELETE` leaves such files |
| by an import: `withdrawal-keystore.json` | Lighthouse keeps it beside the voting key, and it must not reach a signer |

A `.json` file that is not JSON still fails both, since it may be a damaged keystore.

### What else lies in a real folder

The first reading by content took any JSON with `crypto` or `uuid` for a keystore. That was a wrong guess: the clients' sources show that it failed the folder of every Lighthouse that had run once, and every Charon cluster's. No other client was run.

| file | has | told by |
| --- | --- | --- |
| Lighthouse's `validator_key_cache.json` | `crypto` | `uuids`, and no version |
| Lodestar's `local_keystores.cache` | a keystore's form, with all secrets joined | its name, since with one key nothing else differs |
| Charon's `cluster-definition.json` | `uuid` | its version is not 4 |
| wallets, accounts' keys, Nimbus's network key | `crypto` | their version with one more field, or their public key |

Each rule needs a positive sign, so a damaged keystore still fails the import. Lighthouse's `enabled: false` and Nimbus's `.disable` were ignored, which could start a key that signs elsewhere.

| question | chosen | what lost, and why |
| --- | --- | --- |
| Prysm's wallet | Open it: it is one keystore around a JSON list | A hint to run Prysm's backup, which needs Prysm to work still |
| passwords | Try each place where a client keeps one, and name those tried | A flag for the client. Folders mix layouts, and a wrong try costs only time |
| accents | Try without them, and composed; then lock the copy anew | A hint. Only a password that has accents pays for the tries |
| a history with no chain | Take it only if it is empty | Taking any: a testnet's history would pass for protection. Taking an empty one with a root of zeros, which EIP-3076's own tests refuse |
| `null` for a key's list, or `{}` for a vote, as an old Teku wrote | Refuse, naming the place | Reading them as empty: they could as well be lost votes |
| a history of 170 MB in a request | A limit of 256 MiB, and an error that names the command | No limit: the body is held three times over, in the signer's process |

Adding a key by the Keymanager API compressed the public key of every key that was held. The folder now keeps a set of their names. Five lots of 1,500 trivial keystores took 1.7, 3.2, 5.8, 7.1 and 10.0 s of CPU before, and 0.6 to 0.7 s each after (measured once each, on a busy machine).

## Time

Nearly all of a key command's time is scrypt. With keystores that are trivial to open, 1,000 keys took 1.4 s to import, 0.05 s to list, 1.0 s for deposits, and 2.8, 0.01 and 1.5 s for `POST`, `GET` and `DELETE` (measured once, on two cores of a busy machine).
But new keystores were encrypted one at a time, and the Keymanager API opened them so too. Both now do up to four at once, and the API takes at most half of the cores.

| seconds, measured in turn on 32 idle cores | before | after |
| --- | --- | --- |
| `keys new`, 1 key | 0.73, 0.56, 0.52 | 0.54, 0.53, 0.54 |
| `keys new`, 12 keys | 6.4, 6.2, 6.4 | 1.9, 1.7, 1.7 |
| `keys import`, 12 with another password | 9.5, 8.1, 8.3 | 3.5, 3.3, 3.3 |
| `POST` of the same | 18.3, 18.8, 18.5 | 6.2, 5.8, 5.6 |

CPU time is the same. The cost is memory: 256 MiB for each, so up to 1 GiB (calculated), as at a first start. That is why it stops at four. With under four cores the API gains nothing.
Still slow: each change by the API spends one scrypt on the key cache, and a request that is sent again opens all its keystores before it finds that they are duplicates.
