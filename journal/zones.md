# Zones

**Problem.** With rendezvous hashing a node calls every other node, and the largest share was 1.6 times the mean.

With `--zone`, each zone holds one replica of each shard in equal shares, and a search stays inside its zone.
