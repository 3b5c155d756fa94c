# Keys that had left with an export signed again

**Found** by a model that tested the operator's tools on real processes. The last row was a known limit.

| how it showed | cause | fix |
| --- | --- | --- |
| After a move to a new data folder, the old one signed under any other path | The file listed the barred paths | It lists the folders that got the keys back, each by a random stamp that the import leaves in it |
| A backup that exports and imports straight back revived keys that had moved away | Any later history ended a retirement, even one made from the retired keys | The file keeps each export's digest. An export brings back to the folder that they left only the keys that it stopped |
| An older history with the same target revived them | Only targets were compared | At an equal target, source and block must be no lower. A higher target needs neither, since other clients' exports may have no block |
| Release 0.1.0 signed with them | It reads neither `sealcast-history` nor the record's version | A hidden `.json` file, which it takes for a broken keystore |
| Development keys lost history and retirement with their data folder | They had no other place | Their signer reads `sealcast-history` in `--keystores`, which may be empty, or else in `./keystores`, as the commands do |

**Options that were dropped.** One fixed id for a data folder fails when the new folder is a copy of the old. A stamp alone bars an empty disk, which must need no operator; so the path still counts, unless the folder has the stamp of an export.
Refusing a second export would strand keys whose first export was killed, or whose file was lost.

**Tests.** `crates/operator/tests/it/keys/retired.rs`.

**Cost.** `sealcast-history` is version 2 once it tells of an export, and the last release then refuses it. Each export adds a digest and a stamp. If two exports are the same byte for byte, as in one slot, neither brings the keys back to the folder that they left; `keys import` does.

**What is left.** A move that the last release noted does not say where it went, so it goes by path until the next export or import. Release 0.1.0 still signs with retired development keys, since it opens no folder for them.
