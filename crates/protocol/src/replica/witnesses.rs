//! What a host keeps for a replica that has given up its disk.

use super::Replica;
use crate::Finding;

impl Replica {
    /// What to keep after [`Event::OtherDiskFilled`](crate::Event::OtherDiskFilled). It is safe to lose, and to keep for too long.
    pub fn finding(&self) -> Option<Finding> {
        self.group.finding(&self.cx)
    }

    /// Takes the last finding that was kept. This must precede all input.
    pub fn resume_finding(&mut self, finding: Finding) {
        self.group.resume_finding(finding, &self.cx);
    }
}
