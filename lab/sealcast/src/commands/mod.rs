//! The laboratory's subcommands, one file each, and then the operator's.

mod check;
mod costs;
mod devnet;
mod lab_node;
mod saving;
mod scorecard;
mod sim;
mod sim_shortest;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Judge the records of a run against the promises
    Check(check::Args),
    /// Run a scenario in virtual time, and check the promises
    Sim(sim::Args),
    /// Simulate the cases by which a change to the core is judged, and print one table
    Scorecard(::scorecard::Args),
    /// Measure the simulator's prices on this machine, which should be quiet
    Costs(costs::Args),
    /// Run a network of real processes from a scenario, and check every promise
    Devnet(Box<::devnet::Options>),
    #[command(hide = true)]
    LabNode(lab_node::Args),
    #[command(flatten)]
    Operator(operator::Command),
}

impl Command {
    pub(crate) fn run(self) -> anyhow::Result<ExitCode> {
        if matches!(self, Command::Check(_) | Command::Sim(_) | Command::Scorecard(_)) {
            operator::expect_large_heap();
        }
        match self {
            Command::Check(args) => check::run(args),
            Command::Costs(args) => costs::run(args),
            Command::Sim(args) => sim::run(args),
            Command::Scorecard(args) => scorecard::run(&args),
            Command::Devnet(options) => devnet::run(&options),
            Command::LabNode(args) => lab_node::run(&args),
            Command::Operator(command) => command.run(),
        }
    }
}
