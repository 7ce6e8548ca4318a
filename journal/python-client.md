# The Python client

## Problem

`pip install` alone must give a working lake, and the client must not cost much more than the
server's own work.

## A subprocess, not an extension module

The wheel carries the `vlake` program, and `connect("./lake")` starts it. One wheel then serves every
Python version, the command line comes with it, and local and remote use share one code path. The
node ends when its standard input closes, so it does not outlive a killed interpreter. It gets a
random token, because other users of the machine can reach a loopback port.

## The HTTP library

Appends send Arrow IPC and are within a few percent of the server's time. The worst gap was a single
search, where the HTTP library took most of the client's time. CPU time of one `GET /healthz`, in two
alternating rounds on a busy machine:

| Library | Microseconds | |
| --- | --- | --- |
| urllib3 | 229, 206 | The first version. |
| `http.client` | 121, 114 | Chosen. It needs a small pool of our own, and removes a dependency. |
| pycurl | 83, 67 | Bundles about twenty shared libraries, and does not take a body as a `memoryview`. |

A single search still adds about 0.3 ms, which is near the server's own time. A matrix adds about
20 microseconds a query.

A forked process opens its own connections: on a shared socket, each process could read the other's
response, which is a wrong answer and not an error.

## A walk as a user

A second pass over the client, the command line and the HTTP API found these, all fixed:

- `search(frame["vector"])` failed with a NumPy error, because a column of lists is an array of objects.
- `connect("localhost:7700")` silently started a node on a new directory of that name.
- A decimal came back from `columns` rounded to a float64. It is now a string.
- `add-files` could not take the root of a bucket, and the OpenAPI document failed a validator.
- A query vector of 60 million values was parsed for 4 s before it was refused.
