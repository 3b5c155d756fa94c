//! `print!`, `println!` and `eprintln!` for the commands, in place of the standard ones, which panic if a write fails.
//!
//! So a command finishes its job whatever becomes of its output, and `keys import | head` imports every key.

use std::fmt::Arguments;
use std::io::{self, ErrorKind, Write};
use std::sync::OnceLock;

use anyhow::{Result, bail};

/// Nothing is printed after it, so that the output has no gap.
static FIRST_ERROR: OnceLock<io::Error> = OnceLock::new();

macro_rules! print {
    ($($text:tt)*) => { $crate::printing::out(format_args!($($text)*)) };
}

macro_rules! println {
    ($($text:tt)*) => { print!("{}\n", format_args!($($text)*)) };
}

macro_rules! eprintln {
    ($($text:tt)*) => { $crate::printing::note(format_args!($($text)*)) };
}

pub(crate) fn out(text: Arguments) {
    if FIRST_ERROR.get().is_none()
        && let Err(error) = io::stdout().write_fmt(text)
    {
        let _ = FIRST_ERROR.set(error);
    }
}

pub(crate) fn note(line: Arguments) {
    let _ = writeln!(io::stderr(), "{line}");
}

/// Fails if output was lost, unless its reader wanted no more.
pub(crate) fn check() -> Result<()> {
    match FIRST_ERROR.get().filter(|error| error.kind() != ErrorKind::BrokenPipe) {
        Some(error) => bail!("the command has done its job, but its output cannot be written: {error}"),
        None => Ok(()),
    }
}
