//! Published test vectors, which show that the checker is right apart from the node that it judges.

use std::path::PathBuf;

/// The names and contents of the files in one folder of vectors; none if the vectors are not at hand.
pub(crate) fn files(folder: &str) -> Vec<(PathBuf, String)> {
    let Some(root) = std::env::var_os("SEALCAST_VECTORS") else {
        assert!(std::env::var_os("CI").is_none(), "CI must set SEALCAST_VECTORS");
        // Written past the test harness, which hides what passing tests print.
        let skipped = format!("SKIPPED the {folder} vectors: SEALCAST_VECTORS is not set\n");
        std::io::Write::write_all(&mut std::io::stderr(), skipped.as_bytes()).expect("stderr is open");
        return Vec::new();
    };
    let entries = std::fs::read_dir(PathBuf::from(root).join(folder)).expect("the folder exists").flatten();
    let read = |path: PathBuf| std::fs::read_to_string(&path).map(|text| (path, text)).expect("a text file");
    let files: Vec<_> = entries.map(|entry| read(entry.path())).collect();
    assert!(!files.is_empty(), "there are no {folder} vectors");
    files
}
