//! Writes requests in RESP.

use bytes::BufMut;

/// Encodes a whole command.
pub(crate) fn put_command(output: &mut impl BufMut, words: &[&[u8]]) {
    put_length(output, b'*', words.len());
    words.iter().for_each(|word| put_word(output, word));
}

pub(crate) fn put_word(output: &mut impl BufMut, word: &[u8]) {
    put_length(output, b'$', word.len());
    output.put_slice(word);
    output.put_slice(b"\r\n");
}

pub(crate) fn put_length(output: &mut impl BufMut, kind: u8, length: usize) {
    // Nearly every length has one or two digits, and a copy of fixed size needs no call to memcpy.
    let digit = |value: usize| b'0' + value as u8;
    match length {
        0..10 => output.put_slice(&[kind, digit(length), b'\r', b'\n']),
        10..100 => output.put_slice(&[kind, digit(length / 10), digit(length % 10), b'\r', b'\n']),
        _ => {
            output.put_u8(kind);
            output.put_slice(itoa::Buffer::new().format(length).as_bytes());
            output.put_slice(b"\r\n");
        }
    }
}
