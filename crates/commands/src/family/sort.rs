//! `SORT`, whose patterns may name keys on any shards.

use skein_data::limits::{ELEMENT_OVERHEAD_BYTES, MAX_KEY_BYTES};
use skein_data::{Blob, Contents, HashOp, Op, Output, Score, ValueType};

use super::collections::{Parsed, float};
use crate::Args;
use crate::error::Error;
use crate::plan::{integer, is};
use crate::procedure::{Access, Procedure};
use crate::reply::Shape;

#[derive(Default)]
struct Sort<'a> {
    key: &'a [u8],
    by: Option<Pattern<'a>>,
    gets: Vec<Pattern<'a>>,
    skipped: usize,
    most: Option<usize>,
    is_descending: bool,
    is_alphabetical: bool,
    destination: Option<&'a [u8]>,
}

/// Says which value stands for an element.
enum Pattern<'a> {
    /// `#`
    Itself,
    /// It has no `*`.
    Nothing,
    /// `prefix*suffix`, or `prefix*suffix->field`.
    Key { prefix: &'a [u8], suffix: &'a [u8], field: Option<&'a [u8]> },
}

/// `SORT key [BY pattern] [LIMIT offset count] [GET pattern ...] [ASC | DESC] [ALPHA] [STORE destination]`
pub fn sort(args: Args<'_>) -> Parsed<'_> {
    Sort::parse(args).map(|sort| Procedure::new(Shape::First, move |data| sort.run(data)))
}

pub fn sort_ro(args: Args<'_>) -> Parsed<'_> {
    if Sort::parse(args)?.destination.is_some() { Err(Error::Syntax) } else { sort(args) }
}

impl<'a> Pattern<'a> {
    fn parse(word: &'a [u8]) -> Self {
        let Some(star) = word.iter().position(|&byte| byte == b'*') else {
            return if word == b"#" { Self::Itself } else { Self::Nothing };
        };
        let (prefix, rest) = (&word[..star], &word[star + 1..]);
        let arrow = rest.windows(3).position(|three| three.starts_with(b"->"));
        Self::Key {
            prefix,
            suffix: &rest[..arrow.unwrap_or(rest.len())],
            field: arrow.map(|at| &rest[at + 2..]),
        }
    }

    /// A key of the wrong type counts as missing, and so does a name that is too long for any.
    fn look_up(&self, element: &Blob, data: &mut Access) -> Result<Option<Blob>, Error> {
        data.charge((ELEMENT_OVERHEAD_BYTES + element.len()) as u64)?;
        let (key, field) = match *self {
            Self::Itself => return Ok(Some(element.clone())),
            Self::Nothing => return Ok(None),
            Self::Key { prefix, suffix, field } => ([prefix, element, suffix].concat(), field),
        };
        if key.len() > MAX_KEY_BYTES {
            return Ok(None);
        }
        let op = match (data.value_type(&key)?, field) {
            (Some(ValueType::String), None) => Op::Get,
            (Some(ValueType::Hash), Some(field)) => HashOp::Get(Blob::new(field)).into(),
            _ => return Ok(None),
        };
        Ok(data.read(&key, op)?.string().cloned())
    }
}

impl<'a> Sort<'a> {
    fn parse(args: Args<'a>) -> Result<Self, Error> {
        let (mut sort, mut words) = (Self { key: args[0], ..Self::default() }, args[1..].iter().copied());
        while let Some(option) = words.next() {
            let mut next = || words.next().ok_or(Error::Syntax);
            match option {
                _ if is(option, "ASC") || is(option, "DESC") => sort.is_descending = is(option, "DESC"),
                _ if is(option, "ALPHA") => sort.is_alphabetical = true,
                _ if is(option, "BY") => sort.by = Some(Pattern::parse(next()?)),
                _ if is(option, "GET") => sort.gets.push(Pattern::parse(next()?)),
                _ if is(option, "STORE") => sort.destination = Some(next()?),
                _ if is(option, "LIMIT") => {
                    let (offset, count) = (next()?, next()?);
                    (sort.skipped, sort.most) =
                        (integer(offset)?.try_into().unwrap_or(0), integer(count)?.try_into().ok());
                }
                _ => return Err(Error::Syntax),
            }
        }
        Ok(sort)
    }

    fn run(self, data: &mut Access) -> Result<Output, Error> {
        let value_type = data.value_type(self.key)?;
        let mut elements = match value_type {
            None => Vec::new(),
            Some(kind @ (ValueType::List | ValueType::Set | ValueType::SortedSet)) => {
                data.read(self.key, Op::read_all(kind))?.elements()
            }
            Some(_) => return Err(Error::WrongType),
        };
        match &self.by {
            Some(Pattern::Itself | Pattern::Nothing) => {}
            by => {
                // As in Redis, equal texts keep a list's order, in both directions. Other ties go by the elements.
                let is_stable = self.is_alphabetical && value_type == Some(ValueType::List);
                if is_stable && self.is_descending {
                    elements.reverse();
                }
                elements =
                    self.in_order(elements, by.as_ref().unwrap_or(&Pattern::Itself), is_stable, data)?;
            }
        }
        if self.is_descending {
            elements.reverse();
        }
        let (gets, mut values) =
            (if self.gets.is_empty() { vec![Pattern::Itself] } else { self.gets }, Vec::new());
        for element in elements.iter().skip(self.skipped).take(self.most.unwrap_or(usize::MAX)) {
            for pattern in &gets {
                values.push(pattern.look_up(element, data)?);
            }
        }
        let (count, values) = (values.len() as u64, values.into_iter());
        let Some(destination) = self.destination else {
            return Ok(Output::Array(
                values.map(|value| value.map_or(Output::Nil, Output::String)).collect(),
            ));
        };
        let list = Contents::List(values.map(Option::unwrap_or_default).collect());
        data.write(destination, if count == 0 { Op::Delete } else { list.into() })?;
        Ok(Output::count(count))
    }

    fn in_order(
        &self,
        elements: Vec<Blob>,
        by: &Pattern,
        is_stable: bool,
        data: &mut Access,
    ) -> Result<Vec<Blob>, Error> {
        let weigh = |element| match by.look_up(&element, data)? {
            text if self.is_alphabetical => Ok((0.0, text, element)),
            text => {
                let number = text
                    .filter(|text| !text.is_empty())
                    .map_or(Some(0.0), |text| float(text.trim_ascii_start()).map(Score::get));
                Ok((
                    number.ok_or(Error::Invalid("One or more scores can't be converted into double"))?,
                    None,
                    element,
                ))
            }
        };
        let mut weighed = elements.into_iter().map(weigh).collect::<Result<Vec<_>, Error>>()?;
        weighed.sort_by(|one, other| match is_stable {
            true => one.1.cmp(&other.1),
            false => one.partial_cmp(other).expect("no score is NaN"),
        });
        Ok(weighed.into_iter().map(|(.., element)| element).collect())
    }
}
