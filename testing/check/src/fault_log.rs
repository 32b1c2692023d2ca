//! The log of the faults that the nemesis has injected.

use serde::Serialize;

/// What was done to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL, and a restart.
    Kill,
    /// The same, but without the seal in its machine's memory.
    Reboot,
    /// SIGSTOP, and SIGCONT.
    Pause,
    /// Cut off from other nodes, but not from clients.
    Cut,
    /// Killed, and restarted with an empty disk.
    Wipe,
    /// Killed, and restarted with the disk that it had at some earlier kill.
    OldDisk,
    /// Killed, and restarted with a bit flipped in some file.
    Corrupt,
    /// Killed together with every other node, as in a power cut.
    Blackout,
    /// SIGTERM, and a restart.
    Stop,
    /// Killed, paused or cut off, and replaced by a new server. Then it comes back.
    Replace,
    /// Killed, and restarted without its data folder, which may be put back later.
    MoveAside,
    /// Killed, paused or cut off for so long that its peers must be able to restart without it.
    Outage,
    /// Frozen together with all of its site, and then rebooted.
    SiteOff,
    /// Cut off together with all of its site.
    SiteCut,
}

impl FaultKind {
    pub(crate) const ALL: [Self; 14] = [
        Self::Kill,
        Self::Reboot,
        Self::Pause,
        Self::Cut,
        Self::Wipe,
        Self::OldDisk,
        Self::Corrupt,
        Self::Blackout,
        Self::Stop,
        Self::Replace,
        Self::MoveAside,
        Self::Outage,
        Self::SiteOff,
        Self::SiteCut,
    ];

    /// Its name for people.
    pub fn name(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::Reboot => "reboot",
            Self::Pause => "pause",
            Self::Cut => "cut",
            Self::Wipe => "wipe",
            Self::OldDisk => "old disk",
            Self::Corrupt => "corrupt file",
            Self::Blackout => "kill of all",
            Self::Stop => "stop",
            Self::Replace => "replacement",
            Self::MoveAside => "folder moved aside",
            Self::Outage => "long outage",
            Self::SiteOff => "power cut of a site",
            Self::SiteCut => "cut of a site",
        }
    }
}

/// One fault to one node.
#[derive(Clone, Debug, Serialize)]
pub struct InjectedFault {
    /// The node.
    pub node: String,
    /// What was done to it.
    pub kind: FaultKind,
    /// Whether it led, and which file was damaged where.
    pub detail: String,
    /// When it began. The faults of one blackout share this.
    pub from_us: u64,
    /// When it was healed, or is due to be.
    pub until_us: u64,
}
