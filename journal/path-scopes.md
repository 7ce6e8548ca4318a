# Symbolic links and the paths of a token

**Problem.** The `paths` of a token were compared as text, and the store followed links. The owner of a directory can also swap a file or a parent directory for a link between
a check and the read. The options were compared by reasoning; only the last was built.

| Option | Outcome |
| --- | --- |
| Resolve the path at the route | Loses the race. A second check after the validation loses it too, if the link is removed in time |
| Compare inode and change time before and after | A swap of a parent directory changes neither |
| No link may leave a token's directory, for any caller | One rule in the store, but files that an operator has registered through such links would become unreadable |
| A task-local scope | Does not cross the limiter's tasks, the blocking thread of a sync or a peer, and leaks into shared tasks that a call starts |
| `openat2` with `RESOLVE_BENEATH` | Refuses absolute links that stay inside, and links between two directories of one token |
| A `PathScope` that travels with the call | Chosen |

`PathScope` resolves a path, tests the result, and opens that segment by segment with `O_NOFOLLOW`. A link that appears in between fails the open.

- A registration and a sync read content only that way. Later reads of a registered file use the plain store, and rely on the checksums of the validation.
- A backup renames and unlinks through `/proc/self/fd`, below a directory that was opened that way. Systems other than Linux have only the test before each operation.
- A listing is checked afterwards, and only for the files that it returns. Checking every entry would refuse a dataset because of an unrelated link in its directory.
- An error names the link, not the names behind it.

Two holes of the first draft: with the paths `a` and `a/b`, the owner of `a` can make `a/b` a link, so only the outermost directories count. And a directory that contains the store
must not give access to it through a link, because it gives none by name.

At first only content was read that way. [Sizes, and the reads of a backup](bugs/server/swapped-link-shows-foreign-file.md), now are too.

**Cost.** For a limited token on a file system, each read takes a few system calls for each segment and bypasses the store's limiter, and peers do not share the validation. Not measured.
Full tokens and buckets are unaffected.
