//! Repeating `node join` changes only the options that are given.

use bytesize::ByteSize;

use crate::settings::{API_STEP, WAN_STEP, link_address};
use crate::{Folder, Options};

/// An option that has no value for going back to its default.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Resettable {
    Capacity,
    ApiAddress,
    WanAddress,
    WanListen,
    MetricsListen,
}

/// Fills in what the node's folder has for the options that were left out, and are not to be `reset`.
pub fn keep_earlier(mut options: Options, reset: &[Resettable]) -> anyhow::Result<Options> {
    let folder = Folder::new(&options.dir);
    let Some(earlier) = folder.settings()? else { return Ok(options) };
    let (rack, weight) = folder.place()?.unzip();
    (options.rack, options.weight) = (options.rack.or(rack), options.weight.or(weight));
    let keeps = |option| !reset.contains(&option);
    // One that followed from --address goes on following it.
    let chosen = |address: &Option<String>, step, option| {
        let usual = link_address(None, &earlier.address, step).ok();
        address.clone().filter(|_| keeps(option) && *address != usual)
    };
    let capacity = earlier.capacity_bytes.filter(|_| keeps(Resettable::Capacity)).map(ByteSize);
    let api_address = chosen(&earlier.api_address, API_STEP, Resettable::ApiAddress);
    let wan_address = chosen(&earlier.wan_address, WAN_STEP, Resettable::WanAddress);
    let wan_listen = earlier.wan_listen.filter(|_| keeps(Resettable::WanListen));
    let metrics_listen = earlier.metrics_listen.filter(|_| keeps(Resettable::MetricsListen));
    Ok(Options {
        capacity: options.capacity.or(capacity),
        api_address: options.api_address.or(api_address),
        wan_address: options.wan_address.or(wan_address),
        wan_listen: options.wan_listen.or(wan_listen),
        metrics_listen: options.metrics_listen.or(metrics_listen),
        ..options
    })
}
