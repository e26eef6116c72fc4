mod firewall;
mod fixtures;
mod history;
mod model;
mod presence;
mod records;
mod roster;
mod simulation;
