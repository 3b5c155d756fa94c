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

Adding a key by the Keymanager API compressed the public key of every key that was held. The folder now keeps a set of their names. Five lots of 1,500 trivial keystores took 1.7, 3.2, 5.8, 7.1 and 10.0 s of CPU before, and 0.6 to 0.7 s each after (measured once each, on a busy machine).
