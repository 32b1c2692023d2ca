//! A deserializer that makes up its input, and so learns a type's layout from what the type asks for.
//!
//! A number depends only on its place among its parent's fields, a list has one element, an option is `Some`, and an inner enum
//! is its first variant. So a type's samples stay the same when other types gain variants.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use serde::de::value::Error;
use serde::de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor};

/// What some types need in order to be sampled. See the methods of [`Formats`](crate::Formats).
#[derive(Default)]
pub struct Exceptions {
    pub bytes: BTreeMap<&'static str, Vec<u8>>,
    pub synonyms: BTreeSet<&'static str>,
}

/// The types that have been found.
#[derive(Default)]
pub struct Catalogue {
    /// For each type's file, the lines with the numbers of their variants. A generic type has lines for each of its uses.
    pub files: BTreeMap<String, BTreeSet<(u32, String)>>,
    sampled: BTreeSet<(&'static str, u32)>,
    /// The samples still to be made. Each lists the variants to choose, in the order in which enums are met.
    plans: Vec<Vec<u32>>,
}

impl Catalogue {
    /// Makes samples of `T` until every variant of every enum in it has been in one. Each must encode to the bytes that were
    /// made up, and decode from them.
    pub fn add<T: Serialize + DeserializeOwned>(&mut self, exceptions: &Exceptions) {
        self.plans.push(Vec::new());
        while let Some(plan) = self.plans.pop() {
            let (chosen, bytes, layout, place, parent, has_synonym) = Default::default();
            let mut sampler = Sampler {
                catalogue: self,
                exceptions,
                plan,
                chosen,
                bytes,
                layout,
                place,
                parent,
                has_synonym,
            };
            let name = type_name::<T>();
            let made = T::deserialize(&mut sampler);
            if sampler.has_synonym {
                continue;
            }
            let made = made.unwrap_or_else(|error| panic!("no sample of {name}: {error}"));
            let decoded = postcard::from_bytes(&sampler.bytes).expect("a sample can be decoded");
            for value in &[made, decoded] {
                let written = postcard::to_stdvec(value).expect("a sample can be encoded");
                assert_eq!(
                    hex::encode(written),
                    hex::encode(&sampler.bytes),
                    "{name} is not written as it is read"
                );
            }
        }
    }

    pub fn text_of(&self, file: &str) -> String {
        self.files.get(file).into_iter().flatten().map(|(_, line)| format!("{line}\n")).collect()
    }
}

struct Sampler<'a> {
    catalogue: &'a mut Catalogue,
    exceptions: &'a Exceptions,
    plan: Vec<u32>,
    chosen: Vec<u32>,
    /// The encoding of all that has been made up.
    bytes: Vec<u8>,
    /// Describes the value that was made last.
    layout: String,
    /// The place of the next value among its parent's fields.
    place: u8,
    /// The innermost struct or enum around the next value.
    parent: &'static str,
    has_synonym: bool,
}

impl Sampler<'_> {
    fn put<T: Serialize>(&mut self, layout: &str, value: T) -> T {
        postcard::to_io(&value, &mut self.bytes).expect("a primitive can be encoded");
        self.layout = layout.into();
        value
    }

    /// Makes a struct or one variant of an enum, and gives it its line if it has none yet.
    fn named<T>(
        &mut self,
        name: &'static str,
        variant: u32,
        make: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (start, parent) = (self.bytes.len(), std::mem::replace(&mut self.parent, name));
        let is_new = self.catalogue.sampled.insert((type_name::<T>(), variant));
        self.place = 0;
        let value = make(self)?;
        if is_new {
            let owner = type_name::<T>().split("::").next().unwrap_or_default().trim_start_matches("skein_");
            let line = format!("{} = {}", self.layout, hex::encode(&self.bytes[start..]));
            self.catalogue.files.entry(format!("{owner}.{name}.txt")).or_default().insert((variant, line));
        }
        (self.layout, self.parent) = (name.into(), parent);
        Ok(value)
    }

    /// Makes a tuple of `count` values, or a struct if they have `names`.
    fn fields<'de, V: Visitor<'de>>(
        &mut self,
        count: usize,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let mut fields = Fields { sampler: self, left: count, layouts: Vec::new() };
        let value = visitor.visit_seq(&mut fields)?;
        let named = names.iter().zip(&fields.layouts).map(|(name, layout)| format!("{name}: {layout}"));
        self.layout = match names {
            [] => format!("({})", fields.layouts.join(", ")),
            _ => format!("{{ {} }}", Vec::from_iter(named).join(", ")),
        };
        Ok(value)
    }

    fn wrap<T>(&mut self, before: &str, after: &str, value: T) -> Result<T, Error> {
        self.layout = format!("{before}{}{after}", self.layout);
        Ok(value)
    }
}

/// Those above 127 take two bytes, which shows that they are varints.
macro_rules! numbers {
    ($($deserialize:ident $visit:ident $type:ident $first:literal,)*) => {$(
        fn $deserialize<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.put(stringify!($type), $first + self.place as $type))
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Sampler<'_> {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8 200,
        deserialize_u16 visit_u16 u16 300,
        deserialize_u32 visit_u32 u32 400,
        deserialize_u64 visit_u64 u64 500,
        deserialize_u128 visit_u128 u128 600,
        deserialize_i8 visit_i8 i8 -100,
        deserialize_i16 visit_i16 i16 -300,
        deserialize_i32 visit_i32 i32 -400,
        deserialize_i64 visit_i64 i64 -500,
        deserialize_i128 visit_i128 i128 -600,
        deserialize_f32 visit_f32 f32 0.5,
        deserialize_f64 visit_f64 f64 0.5,
    }

    serde::forward_to_deserialize_any! { char identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom(format!("{} is not supported", type_name::<V::Value>())))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.put("bool", self.place.is_multiple_of(2)))
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let given = self.exceptions.bytes.get(self.parent).map(|bytes| String::from_utf8_lossy(bytes).into());
        visitor.visit_string(self.put("string", given.unwrap_or(self.place.to_string())))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let bytes = self.exceptions.bytes.get(self.parent).cloned().unwrap_or(vec![b'a' + self.place]);
        visitor.visit_byte_buf(self.put("bytes", bytes))
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.put("()", ());
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.bytes.push(1);
        let value = visitor.visit_some(&mut *self)?;
        self.wrap("Option<", ">", value)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.bytes.push(1);
        let value = visitor.visit_seq(Fields { sampler: self, left: 1, layouts: Vec::new() })?;
        self.wrap("[", "]", value)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.bytes.push(1);
        let mut entry = Fields { sampler: self, left: 2, layouts: Vec::new() };
        let value = visitor.visit_map(&mut entry)?;
        self.layout = format!("[({})]", entry.layouts.join(", "));
        Ok(value)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.fields(count, &[], visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, 0, |sampler| visitor.visit_newtype_struct(sampler))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, 0, |sampler| sampler.fields(count, &[], visitor))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, 0, |sampler| sampler.fields(fields.len(), fields, visitor))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if !self.catalogue.sampled.contains(&(type_name::<V::Value>(), 0)) {
            let others = (1..variants.len() as u32).map(|variant| [&self.chosen[..], &[variant]].concat());
            self.catalogue.plans.extend(others);
        }
        let variant = self.plan.get(self.chosen.len()).copied().unwrap_or(0);
        self.chosen.push(variant);
        self.has_synonym |= variant > 0 && self.exceptions.synonyms.contains(name);
        self.named(name, variant, |sampler| {
            sampler.put("", variant);
            let value = visitor.visit_enum(&mut *sampler)?;
            let space = if sampler.layout.starts_with('{') { " " } else { "" };
            sampler.wrap(&format!("{variant} {}{space}", variants[variant as usize]), "", value)
        })
    }
}

impl<'de> de::EnumAccess<'de> for &mut Sampler<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let variant = *self.chosen.last().expect("a variant has been chosen");
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(variant))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Sampler<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        let value = seed.deserialize(&mut *self)?;
        self.wrap("(", ")", value)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.fields(count, &[], visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.fields(fields.len(), fields, visitor)
    }
}

/// The values in a struct, a tuple, a list or a map.
struct Fields<'s, 'a> {
    sampler: &'s mut Sampler<'a>,
    left: usize,
    layouts: Vec<String>,
}

impl<'de> de::SeqAccess<'de> for Fields<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        (self.left, self.sampler.place) = (left, self.layouts.len() as u8);
        let value = seed.deserialize(&mut *self.sampler)?;
        self.layouts.push(self.sampler.layout.clone());
        Ok(Some(value))
    }
}

impl<'de> de::MapAccess<'de> for Fields<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(self.next_key_seed(seed)?.expect("a value follows its key"))
    }
}
