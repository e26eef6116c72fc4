mod history;
mod model;
mod simulation;
