//! What the `skein` and `skein-lab` commands share: printing, Ctrl-C, parsers of options, and the exit code.

pub mod interrupt;
pub mod output;
pub mod parsers;

use std::process::ExitCode;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// More than a node has open with all the clients that it takes. The kernel needs 8 bytes for each.
const DESCRIPTORS: u64 = 16_384;

/// Runs a subcommand with as many open files as the system allows, and prints its error, if it has one.
pub fn run(subcommand: impl FnOnce() -> anyhow::Result<()>) -> ExitCode {
    raise_open_files_limit();
    grow_descriptor_table();
    match subcommand() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            say_err!("error: {error:#}\n");
            ExitCode::FAILURE
        }
    }
}

/// The usual soft limit of 1,024 is too few for a node's clients, or for asking 999 nodes at once.
fn raise_open_files_limit() {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    // macOS reports no maximum, yet refuses more than 10,240 on some versions. If both fail, the old limit
    // stays, and the operation that exceeds it reports the error.
    [maximum, Some(10_240)]
        .into_iter()
        .filter(|wanted| current.is_some() && *wanted > current)
        .any(|current| setrlimit(Resource::Nofile, Rlimit { current, maximum }).is_ok());
}

/// Linux doubles this table when it is full. Once a process has threads, each doubling takes tens of milliseconds, in which none of them
/// can open a file or a connection. So it is done now, by taking a high descriptor for a moment. A failure is harmless.
fn grow_descriptor_table() {
    let count = getrlimit(Resource::Nofile).current.map_or(DESCRIPTORS, |limit| limit.min(DESCRIPTORS));
    drop(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), count as i32 - 1));
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use super::*;

    #[test]
    fn a_subcommand_starts_with_room_for_all_its_descriptors() {
        let code = run(|| {
            let status = std::fs::read_to_string("/proc/self/status")?;
            let room: u64 =
                status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap().trim().parse()?;
            assert!(room >= getrlimit(Resource::Nofile).current.unwrap().min(DESCRIPTORS), "{room}");
            Ok(())
        });
        assert_eq!(code, ExitCode::SUCCESS);
    }
}
