//! Finds the `skein` program that is under test.

use std::path::{self, PathBuf};

use anyhow::ensure;

#[derive(clap::Args)]
pub struct ProgramArgs {
    /// The skein program that runs the nodes [default: the one beside skein-lab]
    #[arg(long, value_name = "PATH")]
    skein: Option<PathBuf>,
}

impl ProgramArgs {
    pub fn find(&self) -> anyhow::Result<PathBuf> {
        let program = match &self.skein {
            Some(given) => path::absolute(given)?,
            None => std::env::current_exe()?.with_file_name("skein"),
        };
        ensure!(
            program.is_file(),
            "there is no skein program at {}; build it with `cargo build`, or name one with --skein",
            program.display()
        );
        Ok(program)
    }
}
