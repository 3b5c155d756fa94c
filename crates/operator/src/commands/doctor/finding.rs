//! One line of the doctor's report. Whatever is not well comes with its fix.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Level {
    Ok,
    Skipped,
    /// May cost votes, or may be meant.
    Warn,
    /// Costs votes.
    Fail,
}

#[derive(Debug)]
pub(super) struct Finding {
    pub(super) level: Level,
    what: String,
    fix: Option<String>,
}

impl Finding {
    pub(super) fn ok(what: impl Into<String>) -> Self {
        Self { level: Level::Ok, what: what.into(), fix: None }
    }

    pub(super) fn skipped(why: impl Into<String>) -> Self {
        Self { level: Level::Skipped, what: why.into(), fix: None }
    }

    pub(super) fn warn(what: impl Into<String>, fix: impl Into<String>) -> Self {
        Self { level: Level::Warn, what: what.into(), fix: Some(fix.into()) }
    }

    pub(super) fn fail(what: impl Into<String>, fix: impl Into<String>) -> Self {
        Self { level: Level::Fail, what: what.into(), fix: Some(fix.into()) }
    }

    pub(super) fn print(&self, subject: &str) {
        let level = match self.level {
            Level::Ok => "ok",
            Level::Skipped => "--",
            Level::Warn => "WARN",
            Level::Fail => "FAIL",
        };
        println!("{level:4}  {subject:12}  {}", self.what);
        self.fix.iter().for_each(|fix| println!("{:18}  fix: {fix}", ""));
    }
}
