//! Notes what the roster's names have resolved to, so that a restart waits for no name server.
//!
//! Each line of the file is `host:port address`. It can be made again, so it is not synced, and errors are passed over.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

pub(super) struct Addresses {
    path: PathBuf,
    /// What the file was last given.
    text: String,
    writing: Option<JoinHandle<()>>,
}

impl Addresses {
    pub(super) fn read(data_dir: &Path) -> Self {
        let path = data_dir.join("addresses");
        Self { text: fs::read_to_string(&path).unwrap_or_default(), path, writing: None }
    }

    pub(super) fn all(&self) -> impl Iterator<Item = (String, SocketAddr)> {
        self.text.split_inclusive('\n').filter_map(|line| {
            // A torn line would give another port.
            let (name, address) = line.strip_suffix('\n')?.split_once(' ')?;
            Some((name.to_owned(), address.parse().ok()?))
        })
    }

    /// Writes them on another thread, if they have changed.
    pub(super) fn keep<'a>(&mut self, names: impl Iterator<Item = (&'a str, SocketAddr)>) {
        let text = String::from_iter(names.map(|(name, address)| format!("{name} {address}\n")));
        if text != self.text && self.writing.as_ref().is_none_or(JoinHandle::is_finished) {
            self.text.clone_from(&text);
            let path = self.path.clone();
            let write = move || drop(fs::write(path, text));
            self.writing = thread::Builder::new().name("addresses".into()).spawn(write).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_outlast_a_restart_but_for_a_torn_one() {
        let (folder, address) = (tempfile::tempdir().unwrap(), SocketAddr::from(([192, 0, 2, 1], 9000)));
        let mut first = Addresses::read(folder.path());
        first.keep([("a.invalid:9000", address), ("b.invalid:9000", address)].into_iter());
        first.writing.unwrap().join().unwrap();
        assert_eq!(Addresses::read(folder.path()).all().count(), 2);
        fs::write(first.path, &first.text[..first.text.len() - 2]).unwrap();
        assert!(Addresses::read(folder.path()).all().eq([("a.invalid:9000".to_owned(), address)]));
    }
}
