//! A member of a real etcd, which a test can stop, copy and put back.

use std::io::Write;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use tempfile::TempDir;

pub(crate) struct Etcd {
    dir: TempDir,
    pub url: String,
    arguments: String,
    process: Option<Child>,
}

pub(crate) fn wait_until(what: &str, mut is_so: impl FnMut() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < Duration::from_secs(60), "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

impl Etcd {
    pub(crate) fn new() -> Option<Self> {
        Self::cluster().map(|[only]| only)
    }

    /// None if it is not installed, which CI must not find.
    pub(crate) fn cluster<const N: usize>() -> Option<[Self; N]> {
        if Command::new("etcdctl").arg("version").output().is_err() {
            assert!(std::env::var_os("CI").is_none(), "CI must install etcd-server and etcd-client");
            let _ = writeln!(std::io::stderr(), "SKIPPED: install etcd and etcdctl");
            return None;
        }
        // On an address of its own, nobody else is given its ports while it is stopped.
        let [a, b, c]: [u8; 3] = rand::random();
        let host = std::net::Ipv4Addr::new(127, a | 1, b, c / 2 + 2);
        let ports = [(); N].map(|()| [(); 2].map(|()| TcpListener::bind((host, 0)).unwrap()));
        let urls = ports.map(|both| both.map(|port| format!("http://{}", port.local_addr().unwrap())));
        let all =
            Vec::from_iter(urls.iter().zip(0..).map(|([_, peer], name)| format!("{name}={peer}"))).join(",");
        let mut members = std::array::from_fn(|name| {
            let [url, peer] = urls[name].clone();
            let arguments = format!(
                "--name {name} --data-dir data --heartbeat-interval 50 --election-timeout 250 --listen-client-urls {url} \
                 --advertise-client-urls {url} --listen-peer-urls {peer} --initial-advertise-peer-urls {peer} --initial-cluster {all}"
            );
            Etcd { dir: TempDir::new().unwrap(), url, arguments, process: None }
        });
        members.iter_mut().for_each(Etcd::spawn);
        members.iter().for_each(Etcd::wait);
        Some(members)
    }

    pub(crate) fn start(&mut self) {
        self.spawn();
        self.wait();
    }

    /// On an empty disk, with one more flag.
    pub(crate) fn begin_again(&mut self, flag: &str) {
        self.stop();
        self.on_disk("rm -r data");
        self.arguments += &format!(" {flag}");
        self.start();
    }

    /// Starts it again with TLS, by the files `ca.pem`, `member.pem` and `member.key`. It does not wait.
    pub(crate) fn secure(&mut self) {
        self.stop();
        let url = self.url.replace("http:", "https:");
        self.arguments = self.arguments.replace(&self.url, &url)
            + " --client-cert-auth --trusted-ca-file ca.pem --cert-file member.pem --key-file member.key";
        self.url = url;
        self.spawn();
    }

    /// One beside its folder `data`.
    pub(crate) fn file(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn spawn(&mut self) {
        let mut command = Command::new("etcd");
        command.args(self.arguments.split(' ')).current_dir(&self.dir).stderr(Stdio::null());
        self.process = Some(command.spawn().unwrap());
    }

    fn wait(&self) {
        wait_until("etcd answers", || self.control(&["get", "nothing"]).is_some());
    }

    pub(crate) fn stop(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = (process.kill(), process.wait());
        }
    }

    /// Runs a shell's command beside its folder `data`.
    pub(crate) fn on_disk(&self, line: &str) {
        assert!(Command::new("sh").args(["-c", line]).current_dir(&self.dir).status().unwrap().success());
    }

    pub(crate) fn control(&self, words: &[&str]) -> Option<String> {
        let output = Command::new("etcdctl").args(["--endpoints", &self.url]).args(words).output().unwrap();
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
    }

    pub(crate) fn keys(&self) -> Vec<String> {
        self.control(&["get", "--prefix", "", "--keys-only"])
            .unwrap()
            .split_whitespace()
            .map(Into::into)
            .collect()
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        self.stop();
    }
}
