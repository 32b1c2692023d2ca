//! Printing that cannot end the program.
//!
//! `println!` panics once its reader has left, as `head` does, and a command that dies half way takes its
//! cluster down with it. So the standard macros are banned here, and words that nobody can hear are dropped.

use std::io::{ErrorKind, Write};

/// A line on standard output.
macro_rules! say {
    ($($words:tt)*) => {{
        use std::io::Write;
        writeln!(std::io::stdout(), $($words)*).ok();
    }};
}

/// Text on standard error. It brings its own line ending, so that a progress line can be written over.
macro_rules! say_err {
    ($($words:tt)*) => {{
        use std::io::Write;
        write!(std::io::stderr(), $($words)*).ok();
    }};
}

/// Prints the answer of a command that does nothing else, and so has failed if that cannot be written. A reader that
/// has seen enough is still no error.
pub fn print(text: &str) -> anyhow::Result<()> {
    match writeln!(std::io::stdout(), "{}", text.trim_end()) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}
