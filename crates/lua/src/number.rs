//! Numbers as C converts and prints them.

/// Converts as x86 does, where Redis mostly runs: truncated, and `i64::MIN` if out of range or NaN.
pub fn truncate(number: f64) -> i64 {
    if number.abs() < -(i64::MIN as f64) { number as i64 } else { i64::MIN }
}

/// As [`truncate`], to an unsigned integer. A negative number wraps around, and one of 2^64 or more gives 0.
pub fn truncate_unsigned(number: f64) -> u64 {
    const TOP_BIT: u64 = 1 << 63;
    if number >= TOP_BIT as f64 {
        truncate(number - TOP_BIT as f64) as u64 ^ TOP_BIT
    } else {
        truncate(number) as u64
    }
}

/// Appends `number` as an argument of a command, and returns the steps that this took. As in Redis 8, a whole number up to 2^62
/// is written as an integer, so `-0` and `1e17` can be added to a counter.
pub fn write_argument(out: &mut Vec<u8>, number: f64) -> u64 {
    if number.fract() != 0.0 || number.abs() > (1_u64 << 62) as f64 {
        return write_general(out, number, 17);
    }
    out.extend_from_slice(itoa::Buffer::new().format(number as i64).as_bytes());
    2
}

/// Appends `number` as `%.{digits}g` prints it, and returns the steps that this took.
pub fn write_general(out: &mut Vec<u8>, number: f64, digits: usize) -> u64 {
    let integer = number as i64;
    if (integer as f64).to_bits() == number.to_bits() && integer.unsigned_abs() < 10_u64.pow(digits as u32) {
        out.extend_from_slice(itoa::Buffer::new().format(integer).as_bytes());
        return 2;
    }
    if !number.is_finite() {
        out.extend(number.is_sign_negative().then_some(b'-'));
        out.extend_from_slice(if number.is_nan() { b"nan" } else { b"inf" });
        return 2;
    }
    let scientific = format!("{number:.*e}", digits - 1);
    let (mantissa, exponent) = scientific.split_once('e').unwrap_or_default();
    let exponent: i32 = exponent.parse().unwrap_or_default();
    let text = if (-4..digits as i32).contains(&exponent) {
        trim_zeros(&format!("{number:.*}", (digits as i32 - 1 - exponent) as usize)).to_owned()
    } else {
        format!("{}e{exponent:+03}", trim_zeros(mantissa))
    };
    out.extend_from_slice(text.as_bytes());
    80
}

fn trim_zeros(decimal: &str) -> &str {
    if decimal.contains('.') { decimal.trim_end_matches('0').trim_end_matches('.') } else { decimal }
}
