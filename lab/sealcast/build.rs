//! Finds the commit for `--version`. Only this package asks, so a new commit rebuilds no other.

use std::path::Path;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-env-changed=SEALCAST_COMMIT");
    let given = std::env::var("SEALCAST_COMMIT").ok().filter(|it| !it.is_empty());
    let commit = given.or_else(of_package).or_else(of_checkout).unwrap_or_default();
    println!("cargo::rustc-env=SEALCAST_COMMIT={commit}");
}

/// As `cargo package` recorded it.
fn of_package() -> Option<String> {
    let record = std::fs::read_to_string(".cargo_vcs_info.json").ok()?;
    record.split('"').skip_while(|word| *word != "sha1").nth(2).map(String::from)
}

fn of_checkout() -> Option<String> {
    // These sources may only have been unpacked inside some other repository.
    git(&["ls-files", "--error-unmatch", "Cargo.toml"])?;
    let branch = git(&["rev-parse", "--symbolic-full-name", "HEAD"])?;
    for name in ["HEAD", "logs/HEAD", &branch] {
        // Cargo would take a missing file for a change, in every build.
        if let Some(file) = git(&["rev-parse", "--git-path", name]).filter(|it| Path::new(it).exists()) {
            println!("cargo::rerun-if-changed={file}");
        }
    }
    git(&["rev-parse", "HEAD"])
}

fn git(args: &[&str]) -> Option<String> {
    let output = Command::new("git").args(args).output().ok().filter(|it| it.status.success())?;
    Some(String::from_utf8(output.stdout).ok()?.trim().into())
}
