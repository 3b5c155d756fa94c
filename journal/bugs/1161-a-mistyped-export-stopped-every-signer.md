# 1161. An export to a mistyped name stopped the keys in every signer

**Fixed.** Found by a model that read the shared record's code, and then shown on real processes.

**How it showed.** `export-history no/such/folder.json --shared-record ...` said only that it could not write the file. All signers had stopped voting, and their health said `ready`.

**Cause.** The keys must leave before their history is read, and the files were first tried after that. A signer's health looked only at its bars.

**Fix.** Both files are tried first, and every later error says that the keys may have stopped. A signer all of whose keys have left reports `left`.

**Tests.** `test_1161_` in `interop/test_two_signers.py`, and `a_signer_all_of_whose_keys_have_left_is_not_ready`.
