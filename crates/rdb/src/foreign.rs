//! Passes over what Skein cannot hold. RDB does not say how long a value is, so each must be walked.

use std::io::Read;

use crate::element::Unsupported;
use crate::error::{Error, Result};
use crate::input::Input;

/// What a stream with this type code remembers, for a short time, to tell resends of `XADD … IDMP`. Skein lacks that option.
pub(crate) fn skip_producers(input: &mut Input<impl Read>, code: u8) -> Result<()> {
    if code < 26 {
        return Ok(());
    }
    input.skip_numbers(2)?;
    input.skip_each(|producer| {
        producer.skip_string()?;
        producer.skip_each(|sent| sent.skip_string().and_then(|()| sent.skip_numbers(2)))
    })?;
    input.skip_numbers(2)
}

/// The id of a module's type is nine letters of six bits each, and ten bits of version.
pub(crate) fn module(id: u64) -> Unsupported {
    let letters: Vec<char> = ('A'..='Z').chain('a'..='z').chain('0'..='9').chain(['-', '_']).collect();
    Unsupported::Module((1..=9).map(|place| letters[(id >> (64 - 6 * place)) as usize % 64]).collect())
}

/// A module saves tagged numbers and strings, up to the tag 0.
pub(crate) fn skip_module_data(input: &mut Input<impl Read>) -> Result<()> {
    loop {
        match input.number()? {
            0 => return Ok(()),
            1 | 2 => input.skip_numbers(1)?,
            3 => input.skip(4)?,
            4 => input.skip(8)?,
            5 => input.skip_string()?,
            _ => return Err(Error::Corrupt("a module's data has an unknown tag")),
        }
    }
}

pub(crate) fn skip_array(input: &mut Input<impl Read>) -> Result<()> {
    let (count, has_insert_index) = (input.number()?, input.number()? != 0);
    input.skip_numbers(has_insert_index.into())?;
    (0..count).try_for_each(|_| match (input.number()?, input.number()?) {
        (_index, 0 | 3) => input.skip_string(),
        (_index, 1 | 2) => input.skip(8),
        _ => Err(Error::Corrupt("an array's element has an unknown tag")),
    })
}

pub(crate) fn skip_path_hash(input: &mut Input<impl Read>) -> Result<()> {
    input.skip_each(|path| path.skip_string().and_then(|()| path.skip_each(skip_pair)))
}

pub(crate) fn skip_pair(input: &mut Input<impl Read>) -> Result<()> {
    input.skip_string().and_then(|()| input.skip_string())
}
