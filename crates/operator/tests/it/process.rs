//! What may and may not end a node or a signer: its log, its signals, and a part that panics.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use node::{Clock, Failure, Hooks};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{sealcast, wait_for};
use crate::testnet::{Shape, Testnet};

/// Is killed when dropped.
struct Process(Child);

impl Process {
    fn start(command: &mut Command, log: impl Into<Stdio>) -> Self {
        Self(command.stderr(log).spawn().unwrap())
    }

    fn terminate(&mut self) -> Option<i32> {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        self.exit_code()
    }

    fn exit_code(&mut self) -> Option<i32> {
        wait_for("the process to end", || self.0.try_wait().unwrap()).code()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn one_node() -> Testnet {
    Testnet::new(Shape { nodes: 1, slot_ms: 500, ..Shape::default() })
}

fn signer(net: &Testnet) -> Command {
    let mut command = sealcast();
    command.current_dir(net.path("")).args(["signer", "--interop-keys", "24-47", "--node", &net.url(0, "")]);
    command
}

/// Half of the votes are signed in the node and half apart, and both have such a log.
fn votes_go_on_and_sigterm_works(mut net: Testnet, log: impl Fn() -> OwnedFd) {
    net.configs[0].signer.interop_keys = "0-23".parse().unwrap();
    let (node, signer) =
        (Process::start(&mut net.command(0), log()), Process::start(&mut signer(&net), log()));
    wait_for("all votes", || {
        let slot = net.metric(0, "sealcast_slot")?;
        net.metric(0, "sealcast_slot_coverage_ratio").filter(|share| slot > 0.0 && *share == 1.0)
    });
    assert_eq!([signer, node].map(|mut process| process.terminate()), [Some(0); 2]);
}

#[test]
fn a_log_on_a_full_disk_stops_nothing() {
    votes_go_on_and_sigterm_works(one_node(), || {
        File::options().write(true).open("/dev/full").unwrap().into()
    });
}

#[test]
fn a_log_whose_reader_has_gone_stops_nothing() {
    votes_go_on_and_sigterm_works(one_node(), || std::io::pipe().unwrap().1.into());
}

#[test]
fn a_log_whose_reader_has_stalled_stops_nothing() {
    let (_unread, mut log) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b"\n").is_ok() {}
    log.set_nonblocking(false).unwrap();
    votes_go_on_and_sigterm_works(one_node(), || log.try_clone().unwrap().into());
}

#[test]
fn a_log_that_works_again_says_that_lines_were_lost() {
    let net = one_node();
    let fifo = net.path("log");
    assert!(Command::new("mkfifo").arg(&fifo).status().unwrap().success());
    let first_reader = File::options().read(true).write(true).open(&fifo).unwrap();
    let log = File::options().write(true).open(&fifo).unwrap();
    drop(first_reader);
    let mut node = Process::start(&mut net.command(0), log);
    let first = wait_for("a slot", || net.metric(0, "sealcast_slot").filter(|slot| *slot > 0.0));
    wait_for("more slots", || net.metric(0, "sealcast_slot").filter(|slot| *slot > first + 1.0));
    let mut lines = BufReader::new(File::open(&fifo).unwrap()).lines().take(100).map(Result::unwrap);
    assert!(lines.any(|line| line.contains("log lines were lost")));
    assert_eq!(node.terminate(), Some(0));
}

#[test]
fn bad_input_has_its_exit_code_though_the_message_cannot_be_written() {
    let full = File::options().write(true).open("/dev/full").unwrap();
    let folder = tempfile::tempdir().unwrap();
    let mut node =
        Process::start(sealcast().current_dir(&folder).args(["node", "--network", "nowhere.toml"]), full);
    assert_eq!(node.exit_code(), Some(2));
}

#[test]
fn a_command_finishes_its_job_whatever_becomes_of_its_output() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("password"), "hush").unwrap();
    let closed = || OwnedFd::from(std::io::pipe().unwrap().1);
    let full = File::options().write(true).open("/dev/full").unwrap();
    for (output, code, keys) in [(closed(), 0, 2), (full.into(), 2, 4)] {
        let mut command = sealcast();
        command.args("keys new --count 2 --kdf pbkdf2 --password-file password".split(' '));
        let status = command.current_dir(&folder).stdout(output).stderr(closed()).status().unwrap();
        let made = folder.path().join("keystores").read_dir().unwrap().count();
        assert_eq!((status.code(), made), (Some(code), keys));
    }
}

#[test]
#[ignore = "long"]
fn sigterm_ends_a_process_that_is_stuck() {
    let net = one_node();
    let fifo = net.path("never-written.toml");
    assert!(Command::new("mkfifo").arg(&fifo).status().unwrap().success());
    for command in ["node", "signer"] {
        let mut stuck = sealcast();
        stuck.current_dir(net.path("")).args([command, "--interop-keys", "0", "--network"]).arg(&fifo);
        let mut process = Process::start(&mut stuck, Stdio::null());
        let _once_it_reads = File::options().write(true).open(&fifo).unwrap();
        assert_eq!(process.terminate(), Some(1));
    }
}

/// A clock that panics on this thread, where a node and a signer apart have their tasks, from a second on.
fn clock_that_fails_here() -> Clock {
    let (thread, began) = (std::thread::current().id(), std::time::Instant::now());
    let has_failed = AtomicBool::new(false);
    Clock::skewed(move || {
        let is_due = std::thread::current().id() == thread && began.elapsed() > Duration::from_secs(1);
        assert!(!is_due || has_failed.swap(true, Ordering::Relaxed), "a planted bug");
        0
    })
}

#[test]
fn a_task_that_panics_ends_the_node() {
    let mut net = one_node();
    net.configs[0].signer.watch_epochs = 1000;
    let config = net.configs[0].clone();
    let node = std::thread::spawn(move || {
        node::run(&config, Hooks { clock: clock_that_fails_here(), ..Hooks::default() })
    });
    wait_for("the node to end", || node.is_finished().then_some(()));
    assert!(matches!(node.join().unwrap(), Err(Failure::Crashed(_))));
}

#[test]
fn a_task_that_panics_ends_the_signer_apart() {
    let net = one_node();
    let (network, data_dir) = (net.path("network.toml"), net.path("apart"));
    let signer = signer::Settings { watch_epochs: 1000, ..net.configs[0].signer.clone() };
    let config = signer::remote::Config {
        network,
        data_dir,
        signer,
        nodes: vec![net.url(0, "")],
        ..Default::default()
    };
    let clock = clock_that_fails_here();
    let hooks =
        signer::remote::Hooks { clock: Some(Arc::new(move || clock.unix_time())), ..Default::default() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let patience = async { tokio::time::sleep(Duration::from_secs(60)).await };
    let ended = runtime.block_on(signer::remote::run(&config, hooks, patience));
    assert!(ended.unwrap_err().is::<signer::remote::Crashed>());
}
