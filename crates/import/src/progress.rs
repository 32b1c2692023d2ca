//! How an import tells how far it is.

/// A stage of an import, and the unit in which it advances.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Reading a file, in bytes.
    ReadingFile,
    /// Reading a server, in strings and elements.
    ReadingServer,
    /// Reading it again to see that it has not changed, in strings and elements.
    Rereading,
    /// Looking for keys that the cluster has already, in strings and elements.
    Comparing,
    /// Writing, in strings and elements.
    Writing,
}

/// Shows how far an import is.
pub trait Progress {
    /// A stage begins, and the one before it has ended.
    fn begin(&self, stage: Stage, total: Option<u64>);
    /// This much more of the stage is done.
    fn advance(&self, amount: u64);
    /// Tells the user something in passing.
    fn note(&self, text: &str);
}
