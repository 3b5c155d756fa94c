# 29. Reads got round "only writers"

**How it showed.** On loopback with no token, a read with `Host: evil.example` and no `Origin` was a writer's. A page whose name has been made to lead to 127.0.0.1 sends just that. It could read
the beacon node's address, and have any read relayed to it with its password. And behind a proxy, a request without the token was trusted if one with it had come earlier on the same connection.

**Cause.** A page was known only by `Origin`, which browsers leave out of plain reads. Trust was kept with the connection.

**Fix.** Each request is judged by its own headers, and a connection's trust only keeps it from being turned out. A request is also [a page's](../../crates/https/src/pages.rs) if `Sec-Fetch-Site` names another site,
or if it is a read with a browser's headers and a `Host` that is not the loopback address. The Remote Signing API goes by the same rule, so a page can no longer list its keys.

We did not refuse every other `Host`. Validator clients reach a loopback port through containers, tunnels and proxies, under any name, and would have lost their duties. So the rule rests on headers that a page
cannot remove. Chromium, with a false `User-Agent`, was refused under such a name and answered under `localhost`. No other browser was tried.

**Tests.** `on_loopback_a_page_under_another_name_reads_nothing_of_a_writers_but_a_program_does` and `a_request_without_the_token_is_a_strangers_whatever_came_before_on_its_connection`.

**Cost.** A client that sends the token only when it writes is now always a stranger when it reads, where before that depended on which connection it happened to use. The live page, opened under a name
other than `localhost`, calls beacon nodes by number.

## A beacon node's password was printed

A mistake on the `beacon_nodes` line of a settings file printed that line, with its password. So did a password with a comma on the command line: the list was split there,
and the first half was shown as a bad address. Now an error of a TOML file that would show an `@` or a `://` gives only the line's number and the problem. A comma in a user or a
password splits nothing. A bad address is shown as its host and port alone, and a stray argument without what comes before its `@`. `--print-config` still prints the whole
address, as that is its job. The tests are `no_mistake_shows_a_beacon_nodes_password` and `only_a_comma_between_addresses_splits_them`. The cost is that such an error is a little harder to read.

**Attacked.** A second reader gave seven addresses with passwords, some with `/`, `#` or `@` in them, to `node`, `signer`, `network new` and `doctor`. Only `doctor` printed one: a node's token
in `--api` or `--peer`. It no longer does (`the_doctor_shows_no_token_that_is_in_an_address`). `--print-config` was left alone, since a guide makes a settings file with it. The rule for pages was only read. The
guide now tells a client to send its token with reads too. No existing test was changed.
