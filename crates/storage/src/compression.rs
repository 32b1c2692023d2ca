//! Compression. This is a stored format.
//!
//! A table's blocks are small and read often, so they use LZ4. The log's frames are read only at a start, and use Zstandard. Those
//! of earlier releases have LZ4.
//!
//! ```text
//! packed = 0 | the bytes as they are     or     1 | a frame of Zstandard     or     their length | a block of LZ4
//! ```
//!
//! The length is a varint. What is unpacked has passed a checksum first.

use std::io::Cursor;

use lz4_flex::block;
use smallvec::SmallVec;
use zstd::zstd_safe::{self, CCtx, CParameter};

/// Bytes stay as they are unless compressing saves one part in this many, for every read pays to undo it.
const LEAST_SAVING: usize = 16;

/// No LZ4 block has this length, since one byte cannot be compressed.
const ZSTANDARD: usize = 1;

/// Level 1 saves little more, and takes longer; see `journal/smaller-log.md`. A shorter match would cost about as much as it saves.
const ZSTANDARD_PARAMETERS: [CParameter; 3] =
    [CParameter::CompressionLevel(-1), CParameter::MinMatch(6), CParameter::HashLog(14)];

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

/// Packs more tightly than [`pack`]. It keeps its tables between uses, and has none before the first.
#[derive(Default)]
pub(crate) struct TightPacker(Option<CCtx<'static>>);

impl TightPacker {
    /// The result takes at most one byte more than `bytes`.
    pub fn pack(&mut self, bytes: &[u8]) -> Vec<u8> {
        let mut packed = Cursor::new(Vec::with_capacity(1 + zstd_safe::compress_bound(bytes.len())));
        packed.get_mut().push(ZSTANDARD as u8);
        packed.set_position(1);
        let context = self.0.get_or_insert_with(|| {
            let mut context = CCtx::default();
            ZSTANDARD_PARAMETERS
                .into_iter()
                .for_each(|it| _ = context.set_parameter(it).expect("it is in range"));
            context
        });
        let length = context.compress2(&mut packed, bytes).expect("there is room for the worst case");
        if length >= bytes.len() { [&[0], bytes].concat() } else { packed.into_inner() }
    }
}

/// About how much [`unpack`] will yield from what [`pack`] has made.
pub(crate) fn unpacked_bytes(packed: &[u8]) -> usize {
    postcard::from_bytes(packed).unwrap_or(0).max(packed.len())
}

/// Undoes [`pack`], in `buffer` if that takes any work.
pub(crate) fn unpack<'a>(packed: &'a [u8], buffer: &'a mut Buffer) -> Option<&'a [u8]> {
    match postcard::take_from_bytes::<usize>(packed).ok()? {
        (0, bytes) => Some(bytes),
        (ZSTANDARD, body) => {
            // No byte of Zstandard stands for more than this.
            let most_bytes = body.len() as u64 * u64::from(zstd_safe::BLOCKSIZE_MAX) / 4;
            let length =
                zstd_safe::get_frame_content_size(body).ok()?.filter(|&length| length <= most_bytes)?;
            *buffer = Buffer::from_elem(0, length as usize);
            (zstd_safe::decompress(&mut buffer[..], body).ok()? == buffer.len()).then_some(&buffer[..])
        }
        // No byte of LZ4 stands for more than 255.
        (length, body) if length / 255 > body.len() => None,
        (length, body) => {
            buffer.clear();
            buffer.resize(length, 0);
            (block::decompress_into(body, buffer).ok()? == length).then_some(&buffer[..])
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_packing_gives_back_its_bytes_and_adds_at_most_one() {
        let (mut rng, mut packer) = (fastrand::Rng::with_seed(1), TightPacker::default());
        for length in (0..70).chain([5_000, 3 << 20]) {
            for alphabet in [0, 1, 255] {
                let (bytes, mut loose) =
                    (Vec::from_iter((0..length).map(|_| rng.u8(..=alphabet))), Vec::new());
                pack(&bytes, &mut loose);
                for packed in [loose, packer.pack(&bytes)] {
                    assert!(unpack(&packed, &mut Buffer::new()) == Some(&bytes[..]));
                    let is_repetitive = alphabet == 0 && length > 1_000;
                    assert!(packed.len() <= if is_repetitive { length / 100 } else { length + 1 });
                }
            }
        }
    }

    #[test]
    fn a_frame_of_zstandard_must_have_the_length_that_it_claims() {
        // Its one block repeats `x` five times.
        let frame =
            |length: u64| [b"\x01\x28\xb5\x2f\xfd\xe0", &length.to_le_bytes()[..], b"\x2b\0\0x"].concat();
        assert_eq!(unpack(&frame(5), &mut Buffer::new()), Some(&b"xxxxx"[..]));
        for length in [4, 6, 1 << 50] {
            assert_eq!(unpack(&frame(length), &mut Buffer::new()), None);
        }
    }
}
