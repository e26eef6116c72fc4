//! The binary holds only the allocator. It cannot be compiled until every crate's code is done,
//! whereas the library needs only their interfaces.

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Few arenas, and no chunks in the threads' own caches, keep memory from growing with the threads.
/// The background thread returns an idle node's. Large buffers are kept like any other, since
/// requests reuse them. Huge pages would cost an idle node tens of megabytes.
#[expect(unsafe_code, reason = "the allocator reads its options from the symbol of this name")]
#[unsafe(export_name = "malloc_conf")]
static ALLOCATOR_OPTIONS: &[u8; 125] =
    b"narenas:2,tcache_max:4096,background_thread:true,max_background_threads:1,dirty_decay_ms:4000,oversize_threshold:0,thp:never\0";

fn main() -> std::process::ExitCode {
    cli::main()
}
