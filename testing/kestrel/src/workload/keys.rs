//! The names of things in the database.
//!
//! Every key of a run starts with the run's random name, so that each run has fresh data on a cluster that
//! has been used before. The name stands outside the `{tag}`, and so has no say in where a key lives. Only
//! the archive and the history, which nothing changes, are shared between runs.
//!
//! Beside a history the name comes last. A store keeps together the keys that begin alike, so it then sees the
//! families of keys that an application would give it, and a sale's seats lie among those of the past.

/// A key or a short value, built without allocating. The longest, a seat's key, has under 50 bytes.
#[derive(Clone, Debug)]
pub(crate) struct Name {
    bytes: [u8; 56],
    length: usize,
}

impl Default for Name {
    fn default() -> Self {
        Self { bytes: [0; 56], length: 0 }
    }
}

impl Name {
    #[inline]
    fn bytes(mut self, bytes: &[u8]) -> Self {
        self.bytes[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
        self
    }

    #[inline]
    pub fn text(self, text: &str) -> Self {
        self.bytes(text.as_bytes())
    }

    #[inline]
    pub fn number(self, number: impl itoa::Integer) -> Self {
        self.text(itoa::Buffer::new().format(number))
    }

    pub fn of(number: impl itoa::Integer) -> Self {
        Self::default().number(number)
    }
}

impl AsRef<[u8]> for Name {
    fn as_ref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

impl std::fmt::Display for Name {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.as_ref().escape_ascii().fmt(f)
    }
}

pub(crate) const SEATS_PER_DEPARTURE: u32 = 1_000;
pub(crate) const PAGE_BYTES: usize = 4 << 10;
pub(crate) const PAGES_PER_RIDER: u64 = 16;
/// Holds how many archive pages earlier runs have loaded.
pub(crate) const ARCHIVE_MARK: &str = "past:pages";

/// The keys of one run. Trains and riders are known by the number that is their tag.
#[derive(Clone, Debug)]
pub(crate) struct Keys {
    prefix: Name,
    suffix: Name,
}

impl Keys {
    pub fn new(run: u32) -> Self {
        Self { prefix: Name::default().text(&format!("{run:08x}:")), suffix: Name::default() }
    }

    pub fn in_history(run: u32) -> Self {
        Self { prefix: Name::default(), suffix: Name::default().text(&format!(":{run:08x}")) }
    }

    pub fn of_the_past() -> Self {
        Self { prefix: Name::default(), suffix: Name::default().text(":past") }
    }

    /// Holds how many past bookings the train has.
    pub fn past_mark(train: u32) -> Name {
        Name::default().text("history:{").number(train).text("}")
    }

    /// Holds how many tokens have been loaded for the train, and are still kept.
    pub fn token_count(train: u32) -> Name {
        Self::past_mark(train).text(":tokens")
    }

    /// One of those tokens. No booking has it.
    pub fn past_token(&self, train: u32, id: u64) -> Name {
        self.ended(self.tagged("", train).text(":p").number(id))
    }

    #[inline]
    fn ended(&self, name: Name) -> Name {
        name.bytes(self.suffix.as_ref())
    }

    #[inline]
    fn tagged(&self, kind: &str, tag: u32) -> Name {
        self.prefix.clone().text(kind).text("{").number(tag).text("}")
    }

    pub fn fare(&self, train: u32) -> Name {
        self.ended(self.tagged("fare:", train))
    }

    /// `seat` counts through the train's departures.
    pub fn seat(&self, train: u32, seat: u32) -> Name {
        let (departure, number) = (seat / SEATS_PER_DEPARTURE, seat % SEATS_PER_DEPARTURE);
        self.ended(self.tagged("seat:", train).text(":").number(departure).text(":").number(number))
    }

    pub fn sold(&self, train: u32, departure: u32) -> Name {
        self.ended(self.tagged("sold:", train).text(":").number(departure))
    }

    pub fn booking(&self, train: u32, id: u32) -> Name {
        self.ended(self.tagged("booking:", train).text(":").number(id))
    }

    /// A booking that starts again does so under a new token.
    pub fn token(&self, train: u32, id: u32, round: u8) -> Name {
        let first = self.tagged("", train).text(":").number(id);
        self.ended(if round == 0 { first } else { first.text(".").number(round) })
    }

    pub fn wallet(&self, rider: u32) -> Name {
        self.ended(self.tagged("wallet:", rider))
    }

    pub fn points(&self, rider: u32) -> Name {
        self.ended(self.tagged("points:", rider))
    }

    /// The hot counter that every booking adds to.
    pub fn total(&self, tag: u32) -> Name {
        self.ended(self.tagged("total:", tag))
    }

    /// The hot counter that every booking draws on.
    pub fn stock(&self, tag: u32) -> Name {
        self.ended(self.tagged("stock:", tag))
    }

    pub fn page(page: u64) -> Name {
        let (rider, number) = (page / PAGES_PER_RIDER, page % PAGES_PER_RIDER);
        Name::default().text("past:{").number(rider).text("}:").number(number)
    }
}

/// Reads a value that should be a number.
pub(crate) fn parse<T: std::str::FromStr>(value: Option<&bytes::Bytes>) -> Option<T> {
    str::from_utf8(value?).ok()?.parse().ok()
}
