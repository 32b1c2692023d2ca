//! LZ4 for the blocks of tables and the frames of the log. This is a stored format.
//!
//! ```text
//! packed = 0 | the bytes as they are     or     their length | the bytes in LZ4's block format
//! ```
//!
//! The length is a varint. What is unpacked has passed a checksum first.

use lz4_flex::block;
use smallvec::SmallVec;

/// Bytes stay as they are unless compressing saves one part in this many, for every read pays to undo it.
const LEAST_SAVING: usize = 16;

/// Room to unpack into. A usual block fits on the stack.
pub(crate) type Buffer = SmallVec<[u8; 2048]>;

/// Appends `bytes` to `packed`, where they take at most one byte more.
pub(crate) fn pack(bytes: &[u8], packed: &mut Vec<u8>) {
    let start = packed.len();
    postcard::to_io(&bytes.len(), &mut *packed).expect("a length can be encoded");
    let body = packed.len();
    packed.resize(body + block::get_maximum_output_size(bytes.len()), 0);
    let end =
        body + block::compress_into(bytes, &mut packed[body..]).expect("there is room for the worst case");
    if end - start < bytes.len() - bytes.len() / LEAST_SAVING {
        return packed.truncate(end);
    }
    packed.truncate(start);
    packed.push(0);
    packed.extend_from_slice(bytes);
}

/// About how much [`unpack`] will yield.
pub(crate) fn unpacked_bytes(packed: &[u8]) -> usize {
    postcard::from_bytes(packed).unwrap_or(0).max(packed.len())
}

/// Undoes [`pack`], in `buffer` if that takes any work.
pub(crate) fn unpack<'a>(packed: &'a [u8], buffer: &'a mut Buffer) -> Option<&'a [u8]> {
    match postcard::take_from_bytes::<usize>(packed).ok()? {
        (0, bytes) => Some(bytes),
        // No byte of LZ4 stands for more than 255.
        (length, body) if length / 255 > body.len() => None,
        (length, body) => {
            buffer.clear();
            buffer.resize(length, 0);
            (block::decompress_into(body, buffer).ok()? == length).then_some(&buffer[..])
        }
    }
}
