"""Balance of rendezvous hashing, the design that the explicit table replaced."""

import heapq
import random

for nodes, partitions in [(300, 4096), (500, 4096), (300, 16384), (500, 16384)]:
    scores = random.Random(1)  # Stands in for hash(partition, node).
    load = [0] * nodes
    for _ in range(partitions):
        for node in heapq.nlargest(3, range(nodes), key=lambda _: scores.random()):
            load[node] += 1
    mean = 3 * partitions / nodes
    print(f"{nodes} nodes, {partitions} partitions: {min(load) / mean:.2f} to {max(load) / mean:.2f} of the mean")
