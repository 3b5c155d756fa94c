# 1355. Newcomers turned each other out, and most never booted

**How it showed.** Found by a model that tested the clients. Of 150 newcomers with one boot node and a network file of 344 kB, 29 to 50 booted, and then none for minutes.

**Cause.** The 25th connection closes a running download. Each try read the manifest and the network file from their first byte, and no connection lasted long enough for that.

**Fix.** A newcomer keeps what each boot node has sent of both, and goes on from there, as with the other files. The boot node is unchanged: if it kept its places for running downloads, slow readers could keep everybody out.

**Test.** `a_file_that_is_read_into_memory_goes_on_where_a_try_ended`.

**Cost.** While it boots, a newcomer may hold a network file in memory for each of its boot nodes.
