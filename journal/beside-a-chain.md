# Beside a chain that is mostly elsewhere

**The problem.** In a trial with 3% of 2,048 validators on Sealcast, 155 of their 256 votes reached blocks (measured), while the API said that all had arrived.
A vote went to the chain only in an aggregate, and most committees had no aggregator on Sealcast. Those that did published 2 or 3 of 64 votes.
