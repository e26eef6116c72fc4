//! Takes the place of the C library's clock and randomness on the simulation's thread.
//!
//! Turmoil controls the network and tokio's timers. The rest of what differs between runs comes
//! from these few calls: `Instant::now`, the date, `rand::random`, the order of hash maps and of
//! `select!`. Replacing them here leaves the product's code as it ships.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::time::Duration;

use libc::{c_int, c_uint, c_void, clockid_t, cpu_set_t, pid_t, timespec};

/// Every clock starts here, in 2030.
const EPOCH: Duration = Duration::from_secs(1_900_000_000);
/// Code that waits for less than a nanosecond would spin for ever on a clock that stood still. So
/// within one step the clock gains a microsecond for this many readings.
const READINGS_PER_MICROSECOND: u64 = 10_000;

thread_local! {
    /// The seed, and how many random bytes have been drawn. `None` on other threads.
    static DRAWS: Cell<Option<(u64, u64)>> = const { Cell::new(None) };
    static ELAPSED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static DATE_LAG: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static READINGS: Cell<u64> = const { Cell::new(0) };
}

/// Call it first on a new thread, in a process that has run no other simulation.
pub fn take_over(seed: u64) {
    DRAWS.set(Some((seed, 0)));
}

/// For the processes that this thread starts. `foldhash` takes its seeds from addresses.
pub fn fix_addresses() {
    // SAFETY: it takes no pointer.
    unsafe { libc::personality(libc::ADDR_NO_RANDOMIZE as _) };
}

pub fn set_elapsed(time: Duration) {
    ELAPSED.set(time);
    READINGS.set(0);
}

pub fn set_date_back(by: Duration) {
    DATE_LAG.set(ELAPSED.get().min(DATE_LAG.get() + by));
}

pub fn elapsed() -> Duration {
    ELAPSED.get()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, out: *mut timespec) -> c_int {
    // SAFETY: the caller passes a place for the time.
    unsafe {
        if DRAWS.get().is_none() {
            return libc::syscall(libc::SYS_clock_gettime, clock, out) as c_int;
        }
        let gained = READINGS.replace(READINGS.get() + 1) / READINGS_PER_MICROSECOND;
        let lag = if clock == libc::CLOCK_REALTIME { DATE_LAG.get() } else { Duration::ZERO };
        let now = EPOCH + ELAPSED.get() + Duration::from_micros(gained) - lag;
        out.write(timespec { tv_sec: now.as_secs() as _, tv_nsec: now.subsec_nanos().into() });
    }
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(out: *mut c_void, length: usize, flags: c_uint) -> isize {
    let Some((seed, drawn)) = DRAWS.get() else {
        // SAFETY: the caller passes `length` bytes to fill.
        return unsafe { libc::syscall(libc::SYS_getrandom, out, length, flags) as isize };
    };
    for index in 0..length {
        let draw = drawn + index as u64;
        let byte = xxhash_rust::xxh3::xxh3_64_with_seed(&draw.to_le_bytes(), seed) as u8;
        // SAFETY: as above.
        unsafe { out.cast::<u8>().add(index).write(byte) };
    }
    DRAWS.set(Some((seed, drawn + length as u64)));
    length as isize
}

/// Queues are sized by the number of cores, so every machine must seem to have one.
#[unsafe(no_mangle)]
unsafe extern "C" fn sched_getaffinity(_: pid_t, size: usize, out: *mut cpu_set_t) -> c_int {
    // SAFETY: the caller passes a set of `size` bytes.
    unsafe {
        out.cast::<u8>().write_bytes(0, size);
        out.cast::<u8>().write(1);
    }
    0
}

/// A simulated crash ends a process and keeps its writes, so a sync would only cost real time.
#[unsafe(no_mangle)]
extern "C" fn fsync(_: c_int) -> c_int {
    0
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(_: c_int) -> c_int {
    0
}
