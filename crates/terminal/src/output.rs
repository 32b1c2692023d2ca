//! Printing that does not panic on a closed pipe.
//!
//! `println!` panics once its reader has exited, as `head` does, and a command that dies half way takes its
//! cluster down with it. So the standard macros are banned in both commands, and these ignore write errors.

use std::io::{ErrorKind, Write};

/// Prints a line on standard output.
#[macro_export]
macro_rules! say {
    ($($args:tt)*) => {{
        use std::io::Write;
        writeln!(std::io::stdout(), $($args)*).ok();
    }};
}

/// Prints on standard error. It adds no newline, so that a progress line can be overwritten.
#[macro_export]
macro_rules! say_err {
    ($($args:tt)*) => {{
        use std::io::Write;
        write!(std::io::stderr(), $($args)*).ok();
    }};
}

/// Prints the result of a query command. Write errors fail the command, except for a closed pipe.
pub fn print(text: &str) -> anyhow::Result<()> {
    match writeln!(std::io::stdout(), "{}", text.trim_end()) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}
