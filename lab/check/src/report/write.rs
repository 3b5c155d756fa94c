//! A report's two files.

use std::path::Path;

use super::{Report, html};
use crate::Error;

impl Report {
    /// Writes `report.json` and `report.html`.
    pub fn write(&self, dir: impl AsRef<Path>) -> Result<(), Error> {
        let dir = dir.as_ref();
        std::fs::create_dir_all(dir).map_err(Error::io(dir))?;
        let json = serde_json::to_string_pretty(self).expect("a report is plain data");
        [("report.json", json + "\n"), ("report.html", html::page(self))].into_iter().try_for_each(
            |(name, text)| {
                let path = dir.join(name);
                std::fs::write(&path, text).map_err(Error::io(&path))
            },
        )
    }
}
