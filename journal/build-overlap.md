# A rebuild that waits for its uploads

**Problem.** With S3 latency, a rebuild kept 1 to 2 of its 6 cores busy. The pacer was the suspect.

**Cause.** A node ran `2 + threads / 4` tasks. Each has one upload, which carries 80 MB/s, and waits for its claim, its first
reads, its put and its marker in sequence. Three quarters of the memory beyond 512 MiB were set aside for spills in memory, and stood
idle in every build that spills to the store.
