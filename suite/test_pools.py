import unittest

from suite.job import Cost, Job, Lane
from suite.pools import Pool, split


def fill(pool: Pool, lane: Lane, cores: float) -> int:
    """How many such jobs it takes, offered a second apart."""
    offers = (pool.admit(Job("", [], lane), Cost.guess(60, cores), now) for now in range(1000))
    return sum(offers)


class Pools(unittest.TestCase):
    def test_the_pools_share_no_core_and_none_is_empty(self) -> None:
        for count in range(2, 65):
            crowded, reserved = split(list(range(count)))
            self.assertEqual(crowded.cores + reserved.cores, list(range(count)))
            self.assertTrue(crowded.cores and reserved.cores)

    def test_jobs_book_their_cores_with_slack(self) -> None:
        self.assertEqual(fill(Pool(Lane.RESERVED, list(range(12))), Lane.RESERVED, 2), 3)
        self.assertEqual(fill(Pool(Lane.CROWDED, list(range(12))), Lane.CROWDED, 2), 4)

    def test_a_busy_pool_is_filled_only_half(self) -> None:
        self.assertEqual(fill(Pool(Lane.RESERVED, list(range(16)), busy=1), Lane.RESERVED, 2), 2)

    def test_a_job_larger_than_the_pool_runs_alone(self) -> None:
        self.assertEqual(fill(Pool(Lane.RESERVED, [0], busy=1), Lane.RESERVED, 8), 1)

    def test_the_crowd_gets_reserved_cores_only_once_nobody_needs_them(self) -> None:
        pool = Pool(Lane.RESERVED, [0, 1])
        self.assertIs(pool.serves({Lane.CROWDED, Lane.RESERVED}), Lane.RESERVED)
        fill(pool, Lane.RESERVED, 1)
        self.assertIsNone(pool.serves({Lane.CROWDED}))
        pool.booked.clear()
        self.assertIs(pool.serves({Lane.CROWDED}), Lane.CROWDED)
