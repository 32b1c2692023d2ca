//! The wire format of peer messages. A frame holds all the messages that one node sends to another at once:
//!
//! ```text
//! length: u32 | CRC-32 of the rest: u32 | message | message | …
//! ```

use std::io;

use skein_protocol::{Message, TxnId};

const HEADER_BYTES: usize = 8;

/// Far larger than any frame that the limits on transactions allow.
const MAX_FRAME_BYTES: usize = 1 << 30;

/// A buffer that has grown past this is not kept for the next frame.
const KEPT_BYTES: usize = 1 << 20;

/// The frame being gathered.
#[derive(Default)]
pub(super) struct Framer(Vec<u8>);

impl Framer {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn push(&mut self, message: &Message) {
        if self.0.is_empty() {
            self.0.resize(HEADER_BYTES, 0);
        }
        skein_protocol::encode(message, &mut self.0);
    }

    /// Passes the finished frame to `take`, and starts the next. The frame is empty if there were no messages.
    pub fn finish<T>(&mut self, take: impl FnOnce(&[u8]) -> T) -> T {
        if let Some((header, body)) = self.0.split_first_chunk_mut::<HEADER_BYTES>() {
            header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
            header[4..].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
        }
        let taken = take(&self.0);
        self.0.clear();
        self.0.shrink_to(KEPT_BYTES);
        taken
    }
}

/// Buffers a partly received frame.
#[derive(Default)]
pub(super) struct Deframer {
    partial: Vec<u8>,
    /// What is still to come of a frame that is dropped.
    skipped_bytes: usize,
}

impl Deframer {
    /// Takes bytes from the stream, and delivers the messages of every frame that they complete.
    pub fn receive(&mut self, bytes: &[u8], deliver: impl FnMut(Message)) -> io::Result<()> {
        let (skipped, bytes) = bytes.split_at(self.skipped_bytes.min(bytes.len()));
        self.skipped_bytes -= skipped.len();
        if self.partial.is_empty() {
            self.partial.extend_from_slice(decode(bytes, deliver)?);
        } else {
            self.partial.extend_from_slice(bytes);
            let used = self.partial.len() - decode(&self.partial, deliver)?.len();
            if used > 0 {
                self.partial.drain(..used);
                self.partial.shrink_to(KEPT_BYTES);
            }
        }
        Ok(())
    }

    /// The whole size of the partly received frame, or 0 if there is none or its header has yet to come.
    pub fn frame_bytes(&self) -> usize {
        self.partial
            .first_chunk::<HEADER_BYTES>()
            .map_or(0, |&[a, b, c, d, ..]| HEADER_BYTES + u32::from_le_bytes([a, b, c, d]) as usize)
    }

    /// The read that the first message of that frame answers, if it does.
    pub fn answered_read(&self) -> Option<TxnId> {
        Message::answered_read(self.partial.get(HEADER_BYTES..)?)
    }

    /// Keeps no more memory than `room_bytes`, and none between frames. Returns false if it had to drop a frame for that.
    pub fn fit(&mut self, room_bytes: usize) -> bool {
        let fits = self.frame_bytes() <= room_bytes;
        if !fits {
            self.skipped_bytes = self.frame_bytes() - self.partial.len();
            self.partial.clear();
        }
        if self.partial.is_empty() {
            self.partial = Vec::new();
        }
        fits
    }
}

/// Decodes the whole frames at the start of `bytes`, and returns the rest.
fn decode(mut bytes: &[u8], mut deliver: impl FnMut(Message)) -> io::Result<&[u8]> {
    let garbled = |what| io::Error::new(io::ErrorKind::InvalidData, what);
    while let Some((&[a, b, c, d, crc @ ..], rest)) = bytes.split_first_chunk::<HEADER_BYTES>() {
        let length = u32::from_le_bytes([a, b, c, d]) as usize;
        if length > MAX_FRAME_BYTES {
            return Err(garbled("a frame is too long"));
        }
        let Some((mut body, rest)) = rest.split_at_checked(length) else { break };
        if crc32fast::hash(body) != u32::from_le_bytes(crc) {
            return Err(garbled("a frame fails its checksum"));
        }
        while !body.is_empty() {
            let message;
            (message, body) =
                postcard::take_from_bytes(body).map_err(|_| garbled("a message cannot be read"))?;
            deliver(message);
        }
        bytes = rest;
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use skein_protocol::Routing;

    use super::*;

    fn two_frames() -> (Vec<Message>, Vec<u8>) {
        let messages = vec![
            Message::Routing(Routing::WhoLeads),
            Message::Routing(Routing::NotLeader(None)),
            Message::Routing(Routing::Leading(Default::default(), Default::default())),
        ];
        let (mut framer, mut stream) = (Framer::default(), Vec::new());
        for batch in messages.chunks(2) {
            batch.iter().for_each(|message| framer.push(message));
            framer.finish(|frame| stream.extend_from_slice(frame));
        }
        (messages, stream)
    }

    #[test]
    fn messages_survive_being_cut_anywhere() {
        let (messages, stream) = two_frames();
        for size in 1..=stream.len() {
            let (mut deframer, mut received) = (Deframer::default(), Vec::new());
            stream.chunks(size).for_each(|chunk| deframer.receive(chunk, |got| received.push(got)).unwrap());
            assert_eq!(received, messages);
        }
    }

    #[test]
    fn no_flipped_bit_changes_a_message() {
        let (messages, stream) = two_frames();
        for bit in 0..8 * stream.len() {
            let (mut garbled, mut received) = (stream.clone(), Vec::new());
            garbled[bit / 8] ^= 1 << (bit % 8);
            let _ = Deframer::default().receive(&garbled, |got| received.push(got));
            assert!(received.len() < messages.len() && messages.starts_with(&received));
        }
    }
}
