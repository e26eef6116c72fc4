"""Plays a night of jobs through one link under each way of ordering bulk. Usage: order.py

200 jobs, 20 at a time. Nine in ten send about 3% of 3 TB and the rest about 30%, spread
log-normally. A policy gives each running job its share of a 10 Gbit/s link.
"""

import random
import statistics

RATE_GB_S = 1.25
AT_ONCE = 20


def shortest(jobs, fair_share):
    first = min(jobs, key=lambda job: job["left"])
    others = fair_share / max(len(jobs) - 1, 1)
    rest = 1 - others * (len(jobs) - 1)
    return [rest if job is first else others for job in jobs]


POLICIES = {
    "first come": lambda jobs: [1] + [0] * (len(jobs) - 1),
    "equal shares": lambda jobs: [1 / len(jobs)] * len(jobs),
    "shortest first": lambda jobs: shortest(jobs, 0),
    "shortest, 1 in 8 shared": lambda jobs: shortest(jobs, 1 / 8),
    "shortest, 1 in 2 shared": lambda jobs: shortest(jobs, 1 / 2),
}


def night(policy, seed):
    """Each job's minutes from start to end, and the longest that one received nothing."""
    rng = random.Random(seed)
    sizes = [(900 if rng.random() < 0.1 else 90) * rng.lognormvariate(0, 0.7) / 2.5 for _ in range(200)]
    running, took, idle_max, now = [], [], 0, 0
    while sizes or running:
        while sizes and len(running) < AT_ONCE:
            running.append({"left": sizes.pop(), "began": now, "served": now})
        rates = [share * RATE_GB_S for share in policy(running)]
        step = min(job["left"] / rate for job, rate in zip(running, rates) if rate)
        for job, rate in zip(running, rates):
            job["left"] -= rate * step
            if rate:
                idle_max = max(idle_max, now - job["served"])
                job["served"] = now + step
        now += step
        took += [(now - job["began"]) / 60 for job in running if job["left"] < 1e-9]
        running = [job for job in running if job["left"] >= 1e-9]
    return statistics.median(took), statistics.mean(took), max(took), idle_max / 60


for name, policy in POLICIES.items():
    means = map(statistics.mean, zip(*(night(policy, seed) for seed in range(20))))
    print("{:24} median {:5.1f} mean {:5.1f} worst {:5.1f} unserved {:5.1f}".format(name, *means))
