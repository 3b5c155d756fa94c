# How much may a known bug lose in a test?

## The problem

Nearly every simulated test let `late_delivered` and `delivered_from_attackers` break any number of times, and an expected failure asked only that one case break its clause.
So a censor's lost late votes went from 19,956 to 35,242, and the misses across bridges from 63 to 1,843, and [no test failed](full-size-simulated.md).

## Options

| option | |
| --- | --- |
| a limit in each test | Over fifty numbers in the source, each to be found again by hand after a change to the core |
| an exact count for each seed | Any change sends a run another way, so it would fail on every change and say nothing |
| allow those clauses only under attack | Open bugs also lose late votes on thin links and in faults, and an attack's count could still grow |
| **one file, with a count for each test, scenario and clause** | Chosen. It is [`lab/sim/counts.toml`](../lab/sim/counts.toml), and one command renews it |

A test's seeds and prices are added up, and so are all its random networks. A count fails above twice the saved one and ten more. That margin is a guess, and was not fitted to any spread.
With no saved count, nothing may break. Only clauses about lost votes and readings can have one, which a test of the file checks.

## What it does not catch

- A rise of less than twice, such as the censor's above. That takes the scorecard.
- A rise that somebody renews without reading the diff.
- Anything in the tests that the file marks as not counted, in the test of memory, in the planted bugs' controls, or on real processes, whose counts do not repeat.

It also cries wolf: a change to the core or the signer can move a rare loss into a scenario that had none. Play that scenario on fresh seeds before you renew.
