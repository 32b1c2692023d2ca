//! Switches that an experiment flips while the node runs, so that a change and its control meet the same machine and the same store.
//!
//! They are in the TOML file that `SKEIN_SWITCHES` names, which `scripts/phases` rewrites. To try a change, give it a field here.

use std::path::PathBuf;
use std::{fs, io};

use serde::Deserialize;
use skein_protocol::{FixedPace, PacketBudget};

/// How often the file is read.
const READ_US: u64 = 100_000;

#[derive(Debug, Default, Deserialize, PartialEq)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Switches {
    pub pace: FixedPace,
    /// Replaces the budget that the cores give, also where nodes share a machine and so have none. There carriers only add work, so this
    /// is for counting packets, or for a control with huge numbers. See `journal/carriers.md`.
    pub carry: Option<PacketBudget>,
    /// Paces as if the machine were idle. That shortens a busy machine's waits and costs CPU, so it is only the control for that
    /// rule. See `journal/pacing-by-load.md`.
    pub ignore_load: bool,
}

pub(crate) struct SwitchFile {
    path: PathBuf,
    due_us: u64,
}

impl SwitchFile {
    pub fn from_env() -> Option<Self> {
        std::env::var_os("SKEIN_SWITCHES").map(|path| Self { path: path.into(), due_us: 0 })
    }

    /// Reads the file, unless that has just been done.
    pub fn poll(&mut self, now_us: u64) -> io::Result<Option<Switches>> {
        if now_us < self.due_us {
            return Ok(None);
        }
        self.due_us = now_us + READ_US;
        fs::read_to_string(&self.path)
            .and_then(|text| toml::from_str(&text).map(Some).map_err(io::Error::other))
            .map_err(|cause| io::Error::other(format!("SKEIN_SWITCHES={}: {cause}", self.path.display())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flip_is_seen_at_the_next_reading_and_a_misspelt_switch_is_an_error() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut switches = SwitchFile { path: file.path().into(), due_us: 0 };
        assert_eq!(switches.poll(0).unwrap(), Some(Switches::default()));
        fs::write(&file, "pace.turn_us = 700").unwrap();
        assert_eq!(switches.poll(READ_US - 1).unwrap(), None);
        assert_eq!(switches.poll(READ_US).unwrap().unwrap().pace.turn_us, Some(700));
        fs::write(&file, "pace.turn = 700").unwrap();
        assert!(switches.poll(2 * READ_US).unwrap_err().to_string().contains("unknown field `turn`"));
    }
}
