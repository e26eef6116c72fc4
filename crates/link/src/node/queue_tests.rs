use super::*;

#[derive(Clone)]
struct Fixed(u64, Tier);

impl Owner for Fixed {
    fn job(&self) -> u64 {
        self.0
    }
    fn tier(&self) -> Tier {
        self.1
    }
    fn job_remaining_bytes(&self) -> u64 {
        self.0
    }
    fn is_gone(&self) -> bool {
        false
    }
}

/// From here up items are all due at once, and those above it are scattered.
const SWEPT: u32 = 1 << 20;

impl Queued for u32 {
    fn bytes(&self) -> usize {
        1
    }
    fn due(&self) -> u64 {
        if *self < SWEPT { u64::from(*self) } else { 0 }
    }
    fn is_scattered(&self) -> bool {
        *self > SWEPT
    }
}

fn next(queue: &mut Queue<Fixed, u32>) -> u32 {
    let mut piece = queue.pick(|_, _| 1).unwrap();
    let item = piece.items.remove(0);
    queue.finish(piece);
    item
}

#[test]
fn the_short_job_goes_first_and_the_long_one_still_moves() {
    let mut queue = Queue::new(4, 100);
    queue.submit(Fixed(1000, Tier::Sweep), (1000..2000).collect());
    queue.submit(Fixed(100, Tier::Sweep), (0..100).collect());
    let long = (0..80).filter(|_| next(&mut queue) >= 1000).count();
    assert_eq!(long, 10);
}

#[test]
fn profiles_go_before_what_is_nearest_a_fault_and_then_the_sweep() {
    let mut queue = Queue::new(4, 100);
    for (item, tier) in
        [(0, Tier::Sweep), (3, Tier::NearFault), (2, Tier::NearFault), (9, Tier::Profile)]
    {
        queue.submit(Fixed(1, tier), [item].into());
    }
    assert_eq!([(); 4].map(|()| next(&mut queue)), [9, 2, 3, 0]);
}

#[test]
fn scattered_and_dense_runs_take_turns_whichever_came_first() {
    for items in [[SWEPT, SWEPT, SWEPT + 1], [SWEPT + 1, SWEPT + 1, SWEPT]] {
        let mut queue = Queue::new(4, 100);
        items.iter().for_each(|item| queue.submit(Fixed(1, Tier::Sweep), [*item; 10].into()));
        assert_eq!((0..10).filter(|_| next(&mut queue) == SWEPT).count(), 5);
    }
}

#[test]
fn boot_sets_are_interleaved_in_the_order_that_guests_read_them() {
    let mut queue = Queue::new(4, 100);
    queue.submit(Fixed(1, Tier::Profile), [1, 2, 6].into());
    queue.submit(Fixed(1, Tier::Profile), [3, 4, 5].into());
    assert_eq!([(); 6].map(|()| next(&mut queue)), [1, 2, 3, 4, 5, 6]);
}

#[test]
fn many_disks_pages_cross_at_once_on_credit_of_their_own_size() {
    let mut queue = Queue::new(4, 100);
    queue.submit(Fixed(1, Tier::Profile), (1000..1090).collect());
    (0..100).for_each(|disk| queue.submit(Fixed(2, Tier::Pages), [2 * disk, 2 * disk + 1].into()));
    assert_eq!(queue.wanted_bytes(), Some(2));
    let pieces = Vec::from_iter(std::iter::from_fn(|| queue.pick(|_, _| 2)));
    let pages = pieces.iter().filter(|piece| piece.lane == LEAD_LANE).map(|piece| piece.items[0]);
    assert!(pages.eq((0..200).step_by(2)));
}

#[test]
fn a_new_short_job_does_not_wait_for_a_lane_to_empty() {
    let mut queue = Queue::new(3, 100);
    (1..3)
        .for_each(|run| queue.submit(Fixed(1000, Tier::Sweep), (run * 1000..).take(99).collect()));
    let mut pieces = Vec::from_iter(std::iter::from_fn(|| queue.pick(|_, _| 1)));
    queue.submit(Fixed(1, Tier::Sweep), [7].into());
    assert_eq!(queue.pickable(), 0);
    let mut oldest = pieces.swap_remove(0);
    oldest.items.clear();
    queue.finish(oldest);
    assert_eq!(next(&mut queue), 7);
}

#[test]
fn only_a_long_run_is_cut_and_pages_keep_their_lane() {
    let mut queue = Queue::new(4, 100);
    queue.submit(Fixed(1, Tier::Sweep), (0..112).collect());
    queue.submit(Fixed(1, Tier::Pages), (500..503).collect());
    let mut pieces = Vec::from_iter(std::iter::from_fn(|| queue.pick(|_, _| 1)));
    let on = |lane| {
        Vec::from_iter(pieces.iter().filter(|piece| piece.lane == lane).map(|piece| piece.items[0]))
    };
    let expected = [(500..503).collect(), (0..32).collect(), (62..94).collect(), vec![]];
    assert_eq!([0, 1, 2, 3].map(on), expected);
    assert_eq!(queue.pickable(), 0);
    queue.finish(pieces.swap_remove(3));
    assert_eq!(next(&mut queue), 0);
}
