//! The Sealcast command line.

fn main() {}
