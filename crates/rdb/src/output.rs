//! Writes numbers, strings and listpacks.

use skein_data::Blob;

pub(crate) fn put_number(out: &mut Vec<u8>, number: u64) {
    match number {
        ..0x40 => out.push(number as u8),
        0x40..0x4000 => out.extend((0x4000 | number as u16).to_be_bytes()),
        0x4000..0x1_0000_0000 => out.extend([0x80].into_iter().chain((number as u32).to_be_bytes())),
        _ => out.extend([0x81].into_iter().chain(number.to_be_bytes())),
    }
}

pub(crate) fn put_string(out: &mut Vec<u8>, string: &impl AsRef<[u8]>) {
    put_number(out, string.as_ref().len() as u64);
    out.extend_from_slice(string.as_ref());
}

#[derive(Default)]
pub(crate) struct ListpackWriter {
    entries: Vec<u8>,
    count: u16,
}

impl ListpackWriter {
    pub fn numbers(&mut self, numbers: impl IntoIterator<Item = u64>) -> &mut Self {
        numbers.into_iter().fold(self, |this, number| match number {
            ..0x80 => this.entry(&[number as u8], &[]),
            _ => this.entry(&[0xf4], &number.to_le_bytes()),
        })
    }

    pub fn strings<'a>(&mut self, strings: impl IntoIterator<Item = &'a Blob>) -> &mut Self {
        strings.into_iter().fold(self, |this, string| match (string.len() as u32).to_le_bytes() {
            [length @ ..0x40, 0, 0, 0] => this.entry(&[0x80 | length], string),
            [a, b, c, d] => this.entry(&[0xf0, a, b, c, d], string),
        })
    }

    fn entry(&mut self, head: &[u8], body: &[u8]) -> &mut Self {
        let size = head.len() + body.len();
        self.entries.extend_from_slice(head);
        self.entries.extend_from_slice(body);
        // The size follows, seven bits to a byte. A reader tells their number from these bounds.
        let more = [128, 16_383, 2_097_151].iter().filter(|&&bound| size >= bound).count();
        self.entries.push((size >> (7 * more)) as u8);
        self.entries.extend((0..more).rev().map(|place| 0x80 | (size >> (7 * place)) as u8));
        self.count = self.count.saturating_add(1);
        self
    }

    pub fn finish(self) -> Vec<u8> {
        let size = self.entries.len() as u32 + 7;
        [&size.to_le_bytes()[..], &self.count.to_le_bytes(), &self.entries, &[0xff]].concat()
    }
}
