//! Writes replies. This is the only place that knows how RESP2 and RESP3 differ.

use skein_data::{Output, Score, parse_integer};

use crate::error::Error;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Protocol {
    #[default]
    Resp2 = 2,
    Resp3 = 3,
}

/// Appends replies to a vector. After an aggregate's header, the caller writes that many elements.
pub(crate) struct Writer<'a> {
    pub bytes: &'a mut Vec<u8>,
    pub protocol: Protocol,
}

impl Writer<'_> {
    /// Bytes that are RESP already.
    pub fn raw(&mut self, bytes: &[u8]) -> &mut Self {
        self.bytes.extend_from_slice(bytes);
        self
    }

    pub fn status(&mut self, text: &'static str) -> &mut Self {
        self.raw(b"+").raw(text.as_bytes()).raw(b"\r\n")
    }

    pub fn ok(&mut self) -> &mut Self {
        self.raw(b"+OK\r\n")
    }

    pub fn error(&mut self, error: &Error) -> &mut Self {
        // Errors repeat what the client sent, and a line break there would forge a reply.
        self.raw(b"-").raw(error.to_string().replace(['\r', '\n'], " ").as_bytes()).raw(b"\r\n")
    }

    pub fn integer(&mut self, n: impl itoa::Integer) -> &mut Self {
        self.line(b':', n)
    }

    pub fn bulk(&mut self, text: impl AsRef<[u8]>) -> &mut Self {
        let text = text.as_ref();
        self.line(b'$', text.len()).raw(text).raw(b"\r\n")
    }

    pub fn score(&mut self, score: Score) -> &mut Self {
        match self.protocol {
            Protocol::Resp2 => self.bulk(score_text(score)),
            Protocol::Resp3 => self.raw(b",").raw(&score_text(score)).raw(b"\r\n"),
        }
    }

    /// The items of an aggregate whose header has been written.
    pub fn outputs(&mut self, items: &[Output]) -> &mut Self {
        items.iter().fold(self, Self::output)
    }

    /// Alternating items as an array of pairs in RESP3, and as a flat array in RESP2.
    pub fn pairs(&mut self, items: &[Output]) -> &mut Self {
        match self.protocol {
            Protocol::Resp2 => self.array(items.len()).outputs(items),
            Protocol::Resp3 => self.nested_pairs(items),
        }
    }

    /// A map in RESP3, and an array of pairs in RESP2.
    pub fn named_replies(&mut self, count: usize) -> &mut Self {
        self.line(self.either(b'*', b'%'), count)
    }

    /// Begins one of those. The reply follows.
    pub fn reply_named(&mut self, name: &[u8]) -> &mut Self {
        self.raw(self.either(&b"*2\r\n"[..], b"")).bulk(name)
    }

    pub fn nested_pairs(&mut self, items: &[Output]) -> &mut Self {
        items.chunks_exact(2).fold(self.array(items.len() / 2), |out, pair| out.array(2).outputs(pair))
    }

    pub fn output(&mut self, output: &Output) -> &mut Self {
        match output {
            Output::Integer(n) => self.integer(*n),
            Output::String(value) => self.bulk(value),
            Output::Score(score) => self.score(*score),
            Output::Array(items) => self.array(items.len()).outputs(items),
            Output::Walked(walked) => self.integer(walked.count),
            Output::Nil | Output::Version(_) | Output::Type(_) | Output::Fields { .. } => self.null(),
        }
    }

    /// Text for people, which `redis-cli` prints without quotes.
    pub fn verbatim(&mut self, text: &str) -> &mut Self {
        match self.protocol {
            Protocol::Resp2 => self.bulk(text),
            Protocol::Resp3 => self.line(b'=', text.len() + 4).raw(b"txt:").raw(text.as_bytes()).raw(b"\r\n"),
        }
    }

    pub fn null(&mut self) -> &mut Self {
        self.raw(self.either(&b"$-1\r\n"[..], b"_\r\n"))
    }

    pub fn null_array(&mut self) -> &mut Self {
        self.raw(self.either(&b"*-1\r\n"[..], b"_\r\n"))
    }

    pub fn array(&mut self, elements: usize) -> &mut Self {
        self.line(b'*', elements)
    }

    pub fn set(&mut self, elements: usize) -> &mut Self {
        self.line(self.either(b'*', b'~'), elements)
    }

    pub fn push(&mut self, elements: usize) -> &mut Self {
        self.line(self.either(b'*', b'>'), elements)
    }

    pub fn map(&mut self, pairs: usize) -> &mut Self {
        self.line(self.either(b'*', b'%'), self.either(2 * pairs, pairs))
    }

    /// One reply that is given in RESP3. If it is not that, it becomes null.
    pub fn translated(&mut self, resp3: &[u8]) -> &mut Self {
        let start = self.bytes.len();
        if self.translate(resp3).is_none() {
            self.bytes.truncate(start);
            self.null();
        }
        self
    }

    fn translate(&mut self, mut rest: &[u8]) -> Option<()> {
        let mut awaited: usize = 1;
        while awaited > 0 {
            let (&marker, after) = rest.split_first()?;
            let (line, after) = after.split_at(after.iter().position(|byte| b"\r\n".contains(byte))?);
            let count = || usize::try_from(parse_integer(line)?).ok();
            (rest, awaited) = (after.strip_prefix(b"\r\n")?, awaited - 1);
            let is_resp2 = self.protocol == Protocol::Resp2;
            match marker {
                b'_' => self.null(),
                b'#' if is_resp2 => self.integer(u8::from(line == b"t")),
                b',' | b'(' if is_resp2 => self.bulk(line),
                b'+' | b'-' | b':' | b'#' | b',' | b'(' => self.raw(&[marker]).raw(line).raw(b"\r\n"),
                b'$' | b'=' => {
                    let (text, after) = rest.split_at_checked(count()?)?;
                    rest = after.strip_prefix(b"\r\n")?;
                    match marker {
                        b'=' if is_resp2 => self.bulk(text.get("txt:".len()..)?),
                        _ => self.line(marker, text.len()).raw(text).raw(b"\r\n"),
                    }
                }
                b'*' | b'~' | b'%' => {
                    let count = count().filter(|&count| count <= rest.len())?;
                    awaited += if marker == b'%' { 2 * count } else { count };
                    match marker {
                        b'*' => self.array(count),
                        b'~' => self.set(count),
                        _ => self.map(count),
                    }
                }
                _ => return None,
            };
        }
        rest.is_empty().then_some(())
    }

    /// Opens the pair that answers `ASYNC id`. The reply follows.
    pub fn tag(&mut self, id: u64) -> &mut Self {
        self.raw(self.either(b"*2\r\n", b">2\r\n")).integer(id)
    }

    /// The same for news, which answers no request.
    pub fn tag_news(&mut self) -> &mut Self {
        self.raw(self.either(b"*2\r\n", b">2\r\n")).integer(-1)
    }

    /// The same for a reply that holds only if witnesses confirm `term`.
    pub fn tag_unconfirmed(&mut self, id: u64, term: u64) -> &mut Self {
        self.raw(self.either(b"*3\r\n", b">3\r\n")).integer(id).integer(term)
    }

    fn either<T>(&self, resp2: T, resp3: T) -> T {
        if self.protocol == Protocol::Resp2 { resp2 } else { resp3 }
    }

    fn line(&mut self, marker: u8, n: impl itoa::Integer) -> &mut Self {
        self.bytes.push(marker);
        self.raw(itoa::Buffer::new().format(n).as_bytes()).raw(b"\r\n")
    }
}

/// A score with 17 significant digits, as Redis 7.0 prints it.
pub(crate) fn score_text(score: Score) -> Vec<u8> {
    let mut text = Vec::new();
    skein_lua::write_general(&mut text, score.get(), 17);
    text
}
