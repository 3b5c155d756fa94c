//! One life of a node's process, whether the launcher started it or an outside script did.

use std::fs::File;
use std::io;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use check::record::Micros;
use rustix::process::{Pid, Signal};

use super::{clock, lifeline};

/// What a node says of itself when it starts, so that the launcher finds one that it did not start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Birth {
    pub(super) pid: u32,
    pub(super) at: Micros,
    /// When it was known to be the node's only process. The life before it had ended by then.
    pub(super) alone_at: Micros,
}

impl Birth {
    pub(super) fn write(self, path: &Path) -> io::Result<()> {
        std::fs::write(path, format!("{} {} {}\n", self.pid, self.at, self.alone_at))
    }

    pub(super) fn read(path: &Path) -> Option<Self> {
        let text = std::fs::read_to_string(path).ok()?;
        let (pid, times) = text.strip_suffix('\n')?.split_once(' ')?;
        let (at, alone_at) = times.split_once(' ')?;
        Some(Self { pid: pid.parse().ok()?, at: at.parse().ok()?, alone_at: alone_at.parse().ok()? })
    }
}

/// What a look at a process shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Running,
    Stopped,
    /// Someone ended it.
    Ended,
    /// It failed by itself.
    Failed,
}

/// A node's process. Dropping it kills it.
pub(super) struct Life {
    pub(super) birth: Birth,
    child: Option<Child>,
    /// Once it is gone, its id may be another's.
    gone: bool,
}

impl Life {
    pub(super) fn spawn(command: &[String], log: &Path) -> io::Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        let at = clock::now();
        let mut child = Command::new(&command[0]);
        child.args(&command[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = lifeline::spawn(child)?;
        Ok(Self { birth: Birth { pid: child.id(), at, alone_at: at }, child: Some(child), gone: false })
    }

    pub(super) fn adopt(birth: Birth) -> Self {
        Self { birth, child: None, gone: false }
    }

    pub(super) fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid() {
            // It may have ended just now; the next look will show that.
            let _ = rustix::process::kill_process(pid, signal);
        }
    }

    pub(super) fn look(&mut self) -> State {
        let state = match self.child.as_mut().map(Child::try_wait) {
            Some(Ok(Some(status))) => {
                let sent = [Signal::KILL, Signal::TERM, Signal::INT].map(|signal| Some(signal.as_raw()));
                if status.success() || sent.contains(&status.signal()) { State::Ended } else { State::Failed }
            }
            _ => match self.state_letter() {
                Some('T') => State::Stopped,
                Some('Z') if self.child.is_none() => State::Ended,
                None if self.pid().is_none_or(|pid| rustix::process::test_kill_process(pid).is_err()) => {
                    State::Ended
                }
                _ => State::Running,
            },
        };
        self.gone |= matches!(state, State::Ended | State::Failed);
        state
    }

    /// Waits until `done` is true of it, and says whether that came in time.
    pub(super) async fn wait_for(&mut self, timeout: Duration, done: impl Fn(State) -> bool) -> bool {
        let began = Instant::now();
        while !done(self.look()) {
            if began.elapsed() > timeout {
                return false;
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        true
    }

    fn pid(&self) -> Option<Pid> {
        Pid::from_raw(self.birth.pid as i32).filter(|_| !self.gone)
    }

    fn state_letter(&self) -> Option<char> {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.birth.pid)).ok()?;
        stat.rsplit_once(") ")?.1.chars().next()
    }
}

impl Drop for Life {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        if let Some(child) = &mut self.child {
            let _ = child.wait();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The test runs itself as the node, with the launcher's lock in this variable.
    const LOCK: &str = "SEALCAST_TEST_LOCK";

    #[tokio::test]
    async fn a_node_outlives_the_thread_that_asked_for_it() {
        if let Some(lock) = std::env::var_os(LOCK) {
            lifeline::follow(lock.as_ref()).unwrap();
            rustix::process::kill_process(rustix::process::getpid(), Signal::STOP).unwrap();
            return;
        }
        let dir = tempfile::tempdir().unwrap();
        let (lock, log) = (dir.path().join("lock"), dir.path().join("log"));
        let _held = lifeline::Lifeline::hold(&lock).unwrap();
        let command = [
            "env".to_owned(),
            format!("{LOCK}={}", lock.display()),
            std::env::current_exe().unwrap().display().to_string(),
            "a_node_outlives_the_thread_that_asked_for_it".to_owned(),
        ];
        let start = move || {
            let mut life = Life::spawn(&command, &log).unwrap();
            while life.look() == State::Running {
                std::thread::sleep(Duration::from_millis(1));
            }
            assert_eq!(life.look(), State::Stopped);
            life
        };
        let mut life = std::thread::spawn(start).join().unwrap();
        assert!(!life.wait_for(Duration::from_millis(300), |state| state != State::Stopped).await);
    }
}
