# Which folders have been read whole

Code that grew quickly collects dead parts, copies and private words. So one reader goes through a folder from end to end, as an engineer from
another project would, and changes no behaviour. This page says how far that has come, so that the next reader can go on.

A folder counts as read when all its source has been, at about `c57697f`. Its tests, benchmarks and web pages mostly have not.

| read | what changed |
| --- | --- |
| `crates/types`, `https`, `vectors`, `chain`, `beacon` | next to nothing |
| `crates/net`, `operator` | names; one refusal to replace a file, where there were two |
| `crates/signer` | names; one way to ask the worker; two tests share their restart on an old disk |
| `crates/node` | names; a hook and a field that nothing used are gone |
| `lab/baselines` | names; it uses the product's `AggregateAndProof`, and no longer a copy |
| `lab/devnet`, `scenario`, `sealcast`, `plant` | names; what only the first grid's links needed is gone |
| `bench` | the first grid's chart moved to `experiments/first-grid` |
| `audit` | nothing: it is of use because others wrote it, and its copies of the product's code are meant |

**Not yet read:** `crates/bls`, `crates/protocol`, `lab/check`, `lab/sim`, `lab/adversary`, `lab/evidence`, `lab/costs`, `interop`, `fuzz` and `experiments`.

## Noticed and left

- Three functions write a file atomically: the operator's `write_new`, the chain's `write_atomically` and the signer's `files::replace`.
- The signer's client and the beacon feed each have their own reader of a bounded body, and their own `Data<T>`. Both could be in `https`.
- A separate signer reads its token more laxly than the node's `read_token` does.
- `Topology::column_mates` is used only by its own tests, and `net`'s `Waker` and `Socket::wait` only by tests and examples.
- The baselines' TCP links keep parts that the first grid needed: the clock panel, tickets and regular guests, and a token bucket beside `net::Quota`.
  The baselines' published figures were measured with them.
- Private words remain: `Lookout`, *temptation*, the signer's `Witness` and the simulator's `Desk`. *Checker* means two things.
