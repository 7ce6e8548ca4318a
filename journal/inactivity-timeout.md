# An inactivity timeout for calls whose work has no fixed size

**Problem.** A sample, a count, a purge, a backup and a dozen other calls had no deadline, because their work grows with the table. On a stalled store they waited for the
timeouts of the S3 client (58 to 63 s in a tester's run), or forever on a directory, and kept their memory meanwhile. A call that succeeds on a slow store must keep succeeding.

| Option | Outcome |
| --- | --- |
| One fixed deadline from the arrival | Refuses every large table, and every distant store |
| A deadline that each step restarts | [Tried and undone](bugs/commits/calls-have-no-deadline.md): one step can be many requests |
| Each call declares its reads as work, as a search does | Needs an estimate at every read of every call, and a wrong one refuses valid use. Not built |
| A timer that each completed request restarts | Also fires during a wait for the CPU, for memory or for the index, and during one large transfer. Not built |
| A timeout on each request | Fails a call whose requests queue in a slow store, and background work too. Not built |
| A pending request reports its silence to the call, which fails only if no other request progresses | Chosen |

**Design.** `InactivityTimer` is a task-local value. `LimitedStore::run_request`, through which all requests pass, reports every 100 ms to the timers of whichever task polls it.
So a request in a full buffer, or in a paused process, accumulates no silence, and a shared load reports to the call that awaits it. The router gives every handler a timer from
the route table. `Node` adds one where a call outlives its handler, as a streamed page or a backup does. Work that calls await in another task, such as the probes of a head, a round
of GC and an activation, reports through `WaitingCalls`.

- Arriving bytes are progress, and so is the advance of the limiter's queue.
- An upload and a read of a local file show no progress, so they get their size at 250 kB/s. An upload gets at least 60 s.
- The timeout grows to twice the duration of the call's progress, up to 60 s. A stall of 3 s thus ends a young call, whose repeat is cheap, and not a backup in its second hour.

**Slow or stalled.** No rule can both fail a call after 2.9 s of silence and pass one whose first read takes 4 s. So the first call fails, and the limiter repeats that read twice.
The second repeat gives the latency: the first may only have waited for the end of a stall, which would lengthen the next timeout. Calls then wait for twice that latency, for 10 minutes.
[That failed on cold objects](bugs/commits/counts-never-learn-that-cold-objects-are-slow.md), so the first repeat counts too if it ends within 10 s in two measurements in a row.

**Wrong guesses.**
- Inheriting the timer in every `spawn_scoped` looked simplest. But the renewal of a backup's lease is such a task, and its requests would have hidden any stall.
- A backup's destination first had 60 s. Existing tests of backups that outlast a stall of 90 and of 300 s failed, so it has 10 minutes.
- `StallMonitor` first suspended work after 2 s of silence. That hid the stall of a backup's source from the call's own timer of 2.9 s, so it now waits 3 s.

**Not done.** The steps of a short call still have a deadline each. On a stalled store the first of them ends the call, and one deadline for all would refuse calls that succeed on a slow store.

**Cost.** One allocation and one timer for each store request that is not answered at once, and two allocations for each call but a small search. Neither was measured.
A call that meets a stall of over 2.9 s early gets 503, where it used to wait.
