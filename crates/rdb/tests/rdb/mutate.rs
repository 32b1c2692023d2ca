//! Random damage that favours the numbers at which arithmetic overflows.

use fastrand::Rng;

/// Changes `bytes` in a few places.
pub fn mutate(bytes: &mut Vec<u8>, rng: &mut Rng) {
    for _ in 0..rng.choice([1, 1, 1, 2, 3, 8]).unwrap() {
        let at = rng.usize(..=bytes.len());
        let edge = rng.choice([0, 1 << 7, 1 << 14, 1 << 16, 1 << 31, 1 << 32, 1 << 63, 0_u64]).unwrap();
        let number = edge.wrapping_add_signed(rng.i64(-2..=1));
        let (removed, added) = match rng.u8(..8) {
            0 => (1, vec![rng.u8(..)]),
            1 => (1, vec![bytes.get(at).unwrap_or(&0) ^ 1 << rng.u8(..8)]),
            2 => (4, number.to_le_bytes()[..4].to_vec()),
            3 => (8, number.to_le_bytes().to_vec()),
            4 => (16, number.to_be_bytes().repeat(2)),
            // One or two numbers in the format's longest form, in place of short or long ones.
            5 | 6 => {
                let count = rng.usize(1..=2);
                (
                    count * rng.choice([1, 1, 9]).unwrap(),
                    [&[0x81][..], &number.to_be_bytes()].concat().repeat(count),
                )
            }
            _ => (
                rng.usize(..20),
                bytes.iter().copied().skip(rng.usize(..=bytes.len())).take(rng.usize(..20)).collect(),
            ),
        };
        bytes.splice(at..bytes.len().min(at + removed), added);
    }
}
