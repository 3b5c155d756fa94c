//! The disk of the signing record. Every vote waits for one sync of it.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use node::Config;

use super::finding::{Finding, Level};

const SYNCS: usize = 9;
/// The node itself warns from the second figure on.
const SLOW_SYNC: (Duration, Duration) = (Duration::from_millis(30), Duration::from_millis(130));
/// Room for the record of many thousands of keys to grow.
const LEAST_FREE_MB: u64 = 100;
/// For all the syncs together.
const PATIENCE: Duration = Duration::from_secs(10);
const TMPFS_MAGIC: u64 = 0x0102_1994;

struct Measured {
    /// The median.
    sync: Duration,
    free_mb: u64,
    is_in_memory: bool,
}

pub(super) fn check(data_dir: &Path, chain: Option<types::Hash256>) -> Vec<Finding> {
    let folder = data_dir.to_owned();
    within(PATIENCE, move || {
        examine(&folder)
            .into_iter()
            .chain(chain.and_then(|chain| super::record::check(&folder, chain)))
            .collect()
    })
}

/// A disk that hangs must not keep back the other findings.
fn within(limit: Duration, examine: impl FnOnce() -> Vec<Finding> + Send + 'static) -> Vec<Finding> {
    let (done, findings) = mpsc::channel();
    std::thread::spawn(move || done.send(examine()));
    findings.recv_timeout(limit).unwrap_or_else(|_| {
        let what = format!("the disk of data_dir has not answered in {} s", limit.as_secs());
        vec![Finding::fail(
            what,
            "nothing is signed while it hangs; mend it, or move data_dir to a local SSD",
        )]
    })
}

fn examine(data_dir: &Path) -> Vec<Finding> {
    // The node makes the folder at its first start, on the disk of the nearest one that exists.
    let folder = data_dir.ancestors().find(|folder| folder.exists()).unwrap_or(Path::new("."));
    match measure(folder) {
        Ok(measured) => judge(&measured, &data_dir.display().to_string()),
        Err(error) => vec![Finding::fail(
            format!("cannot write in {}: {error}", folder.display()),
            "run this as the node's user; then free some space, or set data_dir to a folder that it can write",
        )],
    }
}

/// A node makes its folder as it starts. So if that is missing, what was measured need not be the node's disk.
pub(super) fn beside_a_running_node(config: &Config, measured: Vec<Finding>) -> Vec<Finding> {
    // A disk that has failed may hang.
    if measured.iter().any(|it| it.level == Level::Fail) || config.data_dir.exists() {
        return measured;
    }
    let what = format!(
        "the node runs, but {} does not exist, so its disk was not checked",
        config.data_dir.display()
    );
    let fix = "run this on the node's machine, with the --data-dir that the node has";
    vec![if config.signer.has_keys() { Finding::fail(what, fix) } else { Finding::warn(what, fix) }]
}

fn measure(folder: &Path) -> io::Result<Measured> {
    let (file, mut syncs) = (tempfile::tempfile_in(folder)?, Vec::new());
    for round in 0..SYNCS {
        let began = Instant::now();
        file.write_all_at(&[round as u8; 4096], 0)?;
        file.sync_data()?;
        syncs.push(began.elapsed());
    }
    syncs.sort_unstable();
    let (space, kind) = (rustix::fs::statvfs(folder)?, rustix::fs::statfs(folder)?.f_type);
    Ok(Measured {
        sync: syncs[SYNCS / 2],
        free_mb: space.f_bavail.saturating_mul(space.f_frsize) / 1_000_000,
        is_in_memory: kind as u64 == TMPFS_MAGIC,
    })
}

fn judge(&Measured { sync, free_mb, is_in_memory }: &Measured, folder: &str) -> Vec<Finding> {
    let speed = format!("a sync in {folder} takes {:.1} ms", sync.as_secs_f64() * 1000.0);
    let faster = "every vote waits for one; move data_dir to a local SSD";
    let space = format!("{free_mb} MB are free");
    let mut findings = vec![
        match sync {
            _ if sync > SLOW_SYNC.1 => Finding::fail(speed, faster),
            _ if sync > SLOW_SYNC.0 => Finding::warn(speed, faster),
            _ => Finding::ok(speed),
        },
        match free_mb {
            ..LEAST_FREE_MB => {
                Finding::fail(space, "free some space: nothing is signed while the disk is full")
            }
            _ => Finding::ok(space),
        },
    ];
    if is_in_memory {
        let lost = format!("{folder} is in memory, so a reboot loses the signing record");
        findings.push(Finding::warn(lost, "move data_dir to a disk"));
    }
    findings
}

#[cfg(test)]
mod tests {
    use super::super::finding::Level::{Fail, Ok, Warn};
    use super::*;

    #[test]
    fn a_disk_that_hangs_is_found() {
        let (_thaw, frozen) = mpsc::channel();
        assert_eq!(within(Duration::ZERO, move || frozen.recv().unwrap_or_default())[0].level, Fail);
    }

    #[test]
    fn a_slow_or_full_or_volatile_disk_is_found() {
        for (sync_ms, free_mb, is_in_memory, expected) in [
            (2, 5000, false, vec![Ok, Ok]),
            (50, 5000, false, vec![Warn, Ok]),
            (200, 99, false, vec![Fail, Fail]),
            (0, 5000, true, vec![Ok, Ok, Warn]),
        ] {
            let measured = Measured { sync: Duration::from_millis(sync_ms), free_mb, is_in_memory };
            assert_eq!(judge(&measured, "data").iter().map(|it| it.level).collect::<Vec<_>>(), expected);
        }
    }
}
