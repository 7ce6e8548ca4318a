# The asyncio client

**Problem.** A service that is built on asyncio had to call the client through `asyncio.to_thread`. In a user trial, that gave 881 searches a second, where
aiohttp on the same node gave 2,543. A second client would have copied the retries, the loads and the conversions, and the copies would have drifted apart.

| Option | Why not |
| --- | --- |
| Each method in a thread | The trial's figure. A cancelled `wait_until_indexed` would also keep its thread, and the interpreter, alive. |
| `async def` everywhere, and a blocking client that steps through the coroutines | Every helper function becomes a coroutine, and the blocking client pays for that on each call. Not built. |
| Generating the blocking code from the asynchronous code | Two copies in the package, and a build step. Not built. |
| aiohttp or httpx for the transport | A second implementation of stalled attempts and of refusals before the end of a body. Not built. |
| **The blocking code in a greenlet** | Chosen. It is how SQLAlchemy serves asyncio, and costs the dependency `greenlet`. |

Only four places block: the socket, `sleep`, the upload window and long conversions. `_event_loop.py` gives each a form that suspends the greenlet while its task
awaits. `http.client` runs unchanged on a non-blocking socket. A test compares the method signatures of both clients.

Two things do not pass through a greenlet. `pyarrow.RecordBatchReader` calls its generator from C++, so `scan` returns a reader of its own. And a task that waited for the upload
window's condition variable would stop the uploads that it waits for, so tasks poll that window.

**Result.** The client's CPU time for one search, in µs, with 32 tasks on a table of 2,000 rows. Three alternating runs of 3,200 searches on a busy machine:

| Client | Runs |
| --- | --- |
| Blocking | 473, 375, 372 |
| `connect_async` | 449, 477, 416 |
| Blocking, through `asyncio.to_thread` | 697, 763, 668 |
