//! Finds requests in a stream of bytes.
//!
//! The reader remembers how far it has come within a request, so one that arrives slowly costs no more than
//! one that arrives at once. A request that is well formed but too large is reported as soon as that is
//! known, and its remainder is thrown away as it arrives: the client gets to read an error, where hanging up
//! on it in mid-write would show it only a reset connection.

use std::collections::VecDeque;
use std::ops::Range;

use skein_data::Warm;
use skein_data::limits::MAX_KEY_BYTES;
use smallvec::SmallVec;

use super::{Buffer, inline};
use crate::error::{Error, ProtocolError};
use crate::limits::{MAX_INLINE_BYTES, MAX_REQUEST_BYTES, MAX_WORDS, is_too_long};

/// Lengths beyond these are protocol errors. Smaller ones that pass Skein's limits get an ordinary error.
const MAX_PLAUSIBLE_WORDS: i64 = i32::MAX as i64;
const MAX_PLAUSIBLE_BULK_BYTES: i64 = 1 << 40;
/// Room for a marker, any credible length, and CRLF.
const MAX_HEADER_BYTES: usize = 16;
/// With less input than this buffered, the reader accepts more even if a complete request is waiting.
const READ_AHEAD_BYTES: usize = 64 << 10;

/// Handling a word takes about as long as copying this many bytes a few times.
const WORD_WORK_BYTES: usize = 64;
/// Room for more words than this is not kept for the next request.
const KEPT_WORDS: usize = 256;
/// The same for the text of an inline command.
const KEPT_INLINE_BYTES: usize = 1 << 10;

/// Stamps that are closer together than this count as the older one, so that tiny reads take little memory.
const STAMP_STEP_US: u64 = 10_000;

/// One request.
pub(crate) struct RawCommand<'a> {
    /// The command's name and arguments; of an oversized request, those before the limit was passed.
    pub words: SmallVec<[&'a [u8]; 8]>,
    /// The limit that the request passed.
    pub oversized: Option<Error>,
}

impl RawCommand<'_> {
    /// An upper bound on the bytes that it takes to plan the request. A command may repeat its key for every word.
    pub fn work_bytes(&self) -> usize {
        let key_bytes = self.words.get(1).map_or(0, |key| key.len().min(MAX_KEY_BYTES));
        self.words.iter().map(|word| WORD_WORK_BYTES + key_bytes + word.len()).sum()
    }
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    BetweenRequests,
    Inline,
    Array {
        words_left: usize,
    },
    Skipping {
        bytes_left: usize,
        words_left: usize,
    },
}

/// Where the words of a request that was found lie.
enum Found {
    InInput,
    InUnquoted,
    Oversized(Error),
}

#[derive(Default)]
pub(crate) struct Reader {
    /// Begins with the current request.
    input: Buffer,
    /// How much of the input has been parsed.
    cursor: usize,
    state: State,
    words: Vec<Range<usize>>,
    unquoted: Vec<u8>,
    starved: bool,
    received_bytes: u64,
    /// That of the current request.
    stamp_us: u64,
    /// Later ones, each for the input from its offset on.
    stamps: VecDeque<(u64, u64)>,
}

impl Reader {
    pub fn receive(&mut self, bytes: &[u8]) {
        self.input.tail().extend_from_slice(bytes);
        self.starved = false;
        self.received_bytes += bytes.len() as u64;
    }

    /// Warms what it takes to read this many more bytes.
    pub fn warm(&self, bytes: usize) {
        self.input.warm(bytes);
        Warm::ToWrite
            .range(self.words.as_ptr().cast(), self.words.capacity().min(8) * size_of::<Range<usize>>());
    }

    /// Sets the stamp of the input that follows.
    pub fn set_stamp(&mut self, stamp_us: u64) {
        if self.starved || self.received_bytes == 0 {
            self.stamps.clear();
            self.stamp_us = stamp_us;
        } else if stamp_us
            >= self.stamps.back().map_or(self.stamp_us, |&(_, last_us)| last_us) + STAMP_STEP_US
        {
            self.stamps.push_back((self.received_bytes, stamp_us));
        }
    }

    /// The stamp of the last byte of the request that was just found.
    pub fn stamp_us(&self) -> u64 {
        self.stamp_us
    }

    /// Whether the reader has looked at all of its input and found no further request.
    pub fn is_starved(&self) -> bool {
        self.starved
    }

    pub fn wants_input(&self) -> bool {
        self.starved || self.buffered_bytes() < READ_AHEAD_BYTES
    }

    pub fn buffered_bytes(&self) -> usize {
        self.input.unread().len()
    }

    /// The memory that it takes beside its input, beyond what any reader may keep.
    pub fn spare_bytes(&self) -> usize {
        let words_bytes = self.words.capacity().saturating_sub(KEPT_WORDS) * size_of::<Range<usize>>();
        self.input.spare_bytes() + words_bytes + self.unquoted.capacity().saturating_sub(KEPT_INLINE_BYTES)
    }

    /// Returns the next request, if it is complete. After an error the stream cannot be parsed any further.
    pub fn next(&mut self) -> Result<Option<RawCommand<'_>>, ProtocolError> {
        let found = self.find()?;
        self.starved = found.is_none();
        let end = self.received_bytes - (self.buffered_bytes() - self.cursor) as u64;
        while let Some((_, stamp_us)) = self.stamps.pop_front_if(|(offset, _)| *offset < end) {
            self.stamp_us = stamp_us;
        }
        let (text, oversized) = match found {
            None => return Ok(None),
            Some(Found::InInput) => (self.input.unread(), None),
            Some(Found::InUnquoted) => (&self.unquoted[..], None),
            Some(Found::Oversized(error)) => (self.input.unread(), Some(error)),
        };
        Ok(Some(RawCommand { words: self.words.iter().map(|word| &text[word.clone()]).collect(), oversized }))
    }

    /// Rewinds, so that [`next`](Self::next) returns the same request again.
    pub fn put_back(&mut self) {
        (self.cursor, self.state) = (0, State::BetweenRequests);
    }

    fn find(&mut self) -> Result<Option<Found>, ProtocolError> {
        loop {
            let advanced = match self.state {
                State::BetweenRequests => self.begin()?,
                State::Skipping { bytes_left, words_left } => self.skip(bytes_left, words_left)?,
                State::Array { words_left } => return self.array(words_left),
                State::Inline => {
                    let ended = self.line()?;
                    if !self.words.is_empty() {
                        return Ok(Some(Found::InUnquoted));
                    }
                    ended
                }
            };
            if !advanced {
                return Ok(None);
            }
        }
    }

    fn discard_parsed(&mut self) {
        self.input.consume(std::mem::take(&mut self.cursor));
        self.words.clear();
        if self.words.capacity() > KEPT_WORDS {
            self.words = Vec::new();
        }
        if self.unquoted.capacity() > KEPT_INLINE_BYTES {
            self.unquoted = Vec::new();
        }
    }

    fn begin(&mut self) -> Result<bool, ProtocolError> {
        self.discard_parsed();
        match self.input.unread() {
            [] => return Ok(false),
            input @ [b'*', ..] => {
                let header = header(input, i64::MIN..MAX_PLAUSIBLE_WORDS + 1, ProtocolError::ArrayLength)?;
                let Some((words_left, header_bytes)) = header else { return Ok(false) };
                self.cursor = header_bytes;
                if words_left > 0 {
                    self.state = State::Array { words_left };
                }
            }
            _ => self.state = State::Inline,
        }
        Ok(true)
    }

    fn array(&mut self, words_left: usize) -> Result<Option<Found>, ProtocolError> {
        let input = self.input.unread();
        for words_left in (0..words_left).rev() {
            self.state = State::Array { words_left: words_left + 1 };
            let Some((length, header_bytes)) = bulk_header(&input[self.cursor..])? else { return Ok(None) };
            let word = self.cursor + header_bytes..self.cursor + header_bytes + length;
            let is_too_long = is_too_long(length, self.words.len(), || &input[self.words[0].clone()]);
            if is_too_long || word.end > MAX_REQUEST_BYTES || self.words.len() == MAX_WORDS {
                self.cursor = word.start;
                self.state = State::Skipping { bytes_left: length + 2, words_left };
                let error = if is_too_long { Error::ValueTooLarge } else { Error::RequestTooLarge };
                return Ok(Some(Found::Oversized(error)));
            }
            match input.get(word.end..word.end + 2) {
                None => return Ok(None),
                Some(b"\r\n") => self.cursor = word.end + 2,
                Some(_) => return Err(ProtocolError::BulkEnd),
            }
            self.words.push(word);
        }
        self.state = State::BetweenRequests;
        Ok(Some(Found::InInput))
    }

    fn skip(&mut self, bytes_left: usize, words_left: usize) -> Result<bool, ProtocolError> {
        self.discard_parsed();
        let input = self.input.unread();
        if bytes_left > 0 {
            self.cursor = bytes_left.min(input.len());
            self.state = State::Skipping { bytes_left: bytes_left - self.cursor, words_left };
            return Ok(self.cursor > 0);
        }
        if words_left == 0 {
            self.state = State::BetweenRequests;
            return Ok(true);
        }
        let Some((length, header_bytes)) = bulk_header(input)? else { return Ok(false) };
        self.state = State::Skipping { bytes_left: header_bytes + length + 2, words_left: words_left - 1 };
        Ok(true)
    }

    fn line(&mut self) -> Result<bool, ProtocolError> {
        let input = self.input.unread();
        let input = &input[..input.len().min(MAX_INLINE_BYTES)];
        let Some(at) = input[self.cursor..].iter().position(|&byte| byte == b'\n') else {
            self.cursor = input.len();
            return if input.len() < MAX_INLINE_BYTES {
                Ok(false)
            } else {
                Err(ProtocolError::InlineTooLong)
            };
        };
        self.cursor += at + 1;
        self.state = State::BetweenRequests;
        self.unquoted.clear();
        inline::split(&input[..self.cursor], &mut self.unquoted, &mut self.words)?;
        Ok(true)
    }
}

#[inline(always)]
fn bulk_header(input: &[u8]) -> Result<Option<(usize, usize)>, ProtocolError> {
    let digit = |byte: &u8| usize::from(byte - b'0');
    match input {
        // Nearly every word is this short.
        [b'$', ones @ b'0'..=b'9', b'\r', b'\n', ..] => Ok(Some((digit(ones), 4))),
        [b'$', tens @ b'0'..=b'9', ones @ b'0'..=b'9', b'\r', b'\n', ..] => {
            Ok(Some((10 * digit(tens) + digit(ones), 5)))
        }
        [] => Ok(None),
        [b'$', ..] => header(input, 0..MAX_PLAUSIBLE_BULK_BYTES + 1, ProtocolError::BulkLength),
        [other, ..] => Err(ProtocolError::NotBulk(*other)),
    }
}

/// Reads a line such as `$12`: the length that it gives (0 if negative), and the bytes that it takes.
fn header(
    input: &[u8],
    allowed: Range<i64>,
    invalid: ProtocolError,
) -> Result<Option<(usize, usize)>, ProtocolError> {
    let first_digit = if input.get(1) == Some(&b'-') { 2 } else { 1 };
    let (mut at, mut magnitude) = (first_digit, 0);
    while let Some(digit @ b'0'..=b'9') = input.get(at).filter(|_| at < MAX_HEADER_BYTES) {
        magnitude = magnitude * 10 + i64::from(digit - b'0');
        at += 1;
    }
    let length = if first_digit == 1 { magnitude } else { -magnitude };
    match &input[at..] {
        [] | [b'\r'] => Ok(None),
        [b'\r', b'\n', ..] if at > first_digit && allowed.contains(&length) => {
            Ok(Some((length.max(0) as usize, at + 2)))
        }
        _ => Err(invalid),
    }
}
