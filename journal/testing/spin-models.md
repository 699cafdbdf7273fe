# Spin models

## Problem

Only the transaction protocol had been model-checked. Listings, hazard slots, reclamation and recovery
were argued on paper. The models have to run in CI, in about two minutes and under 8 GiB.

## One model or five

A single model with real transactions under every protocol is out of reach: three workers with one
transaction each already have tens of millions of states. So one model shows that a transaction is
atomic, and the other four use it as one step. The cost is that no model sees an interaction between the
layers, such as a rollback that restamps a word under a listing. The simulator covers those.

## Fitting the transaction model

| version | 2 workers, 2 transactions each | 3 workers, 1 each |
|---|---|---|
| starting model | 17.5 million states | over 2 GB at 44 million |
| loops unrolled, local steps merged into the shared access before them | 6.5 million | 25.8 million, about a minute |

A third worker that only reads and helps took 1.9 million states, and was dropped once the full search
fitted. A broken connection or a death at any step of a commit is one `unless` clause, and 5.5 million
states.

## What the models showed

They found no defect in the design or, on comparison, in the code. The seeded defects show that each of
these orders is necessary, although each looks free to swap:

| order | otherwise |
|---|---|
| A listing loads the ring heads before the cut | An entry that dies in between is in no page and before the head. |
| A drain loads the heads before it compares the cut | An entry that dies in between is skipped by this drain and the next. |
| A reclaimer loads the entry before the hazard slots | It frees a file that was opened after its scan and removed before its load. |
| A revived host becomes live before it restamps its orphans | A reclaimer that scans in between still ignores its slots. |
| A remote record becomes `fenced` before the revocation | The host reconnects, finds itself joined, and writes after `dead`. |
| A connection registers before it loads the host record | A revocation in between misses it. |

One seeded defect was wrongly expected to fail: declaring a host dead without comparing its incarnation.
For a remote host that is safe, because the wrong host is merely fenced and revoked. It is fatal only for
a mapped host, so that search uses one.

The first recovery model followed the starting design, in which each recovery step lists the host record.
The code does it differently: a recoverer joins as the record's next owner and leaves again. That removed
two of the seeded defects, a slow recoverer that frees or clears what belongs to the successor, since the
code has no step at which they could occur.
