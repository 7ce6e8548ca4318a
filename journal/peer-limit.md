# One peer limit and one retry budget

**Problem.** Three mechanisms guarded the calls to peers: a window of rounds with an absolute target of 40 ms, a hedge with five
delays and a test for "queued" calls, and three definitions of overloaded peers. They conflicted. A peer's 429 did not shrink the
window and was repeated on the replica, so it added load. [The earlier entry](fan-out-overload.md) has the collapse that they prevent.

## Design

| Part | Rule |
| --- | --- |
| Limit | Rounds in flight follow the calls' delay above the least latency of their peer. The target is half of the CPU queue's, because a search has two rounds. A 429 counts as the longest delay. |
| Budget | A hedge, a retry after a 429 and a store read for a lost call each take a token. There are 128, and 20 answers earn one. |
| Silence | An owner that has answered nothing for 1 s has failed. Its work moves without a token, so paused owners cannot empty the budget. |

The scripted owners of `fan_out/distribution/tests.rs` pass with the same assertions. One test had set the search's used-up waiting
time, which no longer exists; it now leaves a call to each owner unanswered instead.

## Options

| Option | Verdict |
| --- | --- |
| A limit for each peer, with shedding in its queue | Not built. A silent peer would hold only its own permits, but a search that is shed in its second round wastes the first, and new searches would still need a gate. |
| A least latency that expires | Not built. In a lasting overload it rises to the loaded latency, and the limit with it. |
| The owner may shed a call whose reads queue | Built, and removed. An owner whose own store hung then refused searches that the coordinator could have answered from the store. |
| Hedges for free when the peer is silent for the hedge delay | Not built. On a full link the answers of one peer are further apart than that, and all calls would be hedged. |

## Wrong guesses

- **Silence alone bounds a search's wait.** With two stalled owners a search waited 1 s in each of two steps. All calls of a search
  share that second again, counted from its arrival. The deadline cannot stand in for the arrival, because it grows with each store read.
- **Only a successful answer ends a silence.** Owners that answered every call with an error then counted as silent, and a calibration
  read the store after 10 ms. An error is an answer too.
