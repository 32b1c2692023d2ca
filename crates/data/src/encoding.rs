//! Encoding a message, an entry or a record at the end of a buffer.

use postcard::ser_flavors::Flavor;
use serde::Serialize;

/// Appends the encoding of `value` to `buffer`.
#[inline]
pub fn encode(value: &impl Serialize, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appending(buffer)).expect("all formats can be encoded");
}

/// Postcard's own flavors call `memcpy` for every number, which is most of their time.
struct Appending<'a>(&'a mut Vec<u8>);

impl Flavor for Appending<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [first] => self.0.push(first),
            [first, second] => self.0.extend_from_slice(&[first, second]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
