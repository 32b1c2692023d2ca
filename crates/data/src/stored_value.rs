//! Values as a store has them. The bytes are postcard's, but pages and nodes are copied whole, and not entry by entry.

use std::sync::Arc;

use crate::layout::{Collection, Input, Node, Page, Table};
use crate::{Blob, Value, encode};

const STRING: u8 = 0;
const COLLECTION: u8 = 2;
const PAGE: u8 = 3;
const NODE: u8 = 6;

impl Value {
    /// Appends its encoding to `buffer`.
    #[inline]
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        match self {
            Self::Collection(collection) => {
                let Collection { value_type, table, root, slots } = &**collection;
                let Table { fields, bytes, bytes_in_pages, pages, spread, inline } = table;
                encode(&(COLLECTION, value_type, fields, bytes, bytes_in_pages, pages, spread), buffer);
                inline.encode(buffer);
                root.encode(buffer);
                encode(slots, buffer);
            }
            Self::Page(page) => {
                buffer.push(PAGE);
                page.encode(buffer);
            }
            Self::Node(node) => {
                buffer.push(NODE);
                node.encode(buffer);
            }
            other => encode(other, buffer),
        }
    }

    /// Undoes [`encode`](Self::encode).
    #[inline]
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let input = &mut Input(bytes);
        Some(match input.byte()? {
            STRING => Self::String(Blob::new(input.string()?)),
            COLLECTION => Self::Collection(Arc::new(Collection::decode(input)?)),
            PAGE => Self::Page(Arc::new(Page::decode(input)?)),
            NODE => Self::Node(Arc::new(Node::decode(input)?)),
            _ => Input(bytes).value()?,
        })
    }
}

impl Collection {
    fn decode(input: &mut Input) -> Option<Self> {
        let (value_type, fields, bytes, bytes_in_pages, pages, spread) = input.value()?;
        let table =
            Table { fields, bytes, bytes_in_pages, pages, spread, inline: Page::decode(input)?.into() };
        Some(Self { value_type, table, root: Node::decode(input)?.into(), slots: input.value()? })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::layout::{Child, Entry, Field, Item, NodeEntry, Slots, Spread, Text};
    use crate::{Score, ValueType};

    fn blob() -> impl Strategy<Value = Blob> {
        prop_oneof![0..3_usize, 0..300_usize]
            .prop_flat_map(|length| prop::collection::vec(any::<u8>(), length))
            .prop_map(Blob::from)
    }

    fn number() -> impl Strategy<Value = u32> {
        (any::<u32>(), 0..32).prop_map(|(number, shift)| number >> shift)
    }

    fn entry() -> impl Strategy<Value = Entry<Blob>> {
        let small = (blob(), blob()).prop_map(|(name, value)| Field::Small(name, value));
        let large = (number(), number()).prop_map(|(slot, bytes)| Field::Large { slot, bytes });
        (number(), prop_oneof![small, large]).prop_map(|(cursor, field)| Entry { cursor, field })
    }

    fn node_entry() -> impl Strategy<Value = NodeEntry<Blob>> {
        let child = (number(), number()).prop_map(|(slot, len)| Child { slot, len: u64::from(len) * 999 });
        let fields = (any::<Option<f64>>(), blob(), prop::option::of(number()), prop::option::of(child));
        fields.prop_map(|(score, inline, overflow, child)| NodeEntry {
            item: Item { score: score.and_then(Score::new), inline, overflow },
            child,
        })
    }

    fn assert_is_as_postcard(value: &Value, expected: &impl serde::Serialize) {
        let (mut bytes, expected) = (Vec::new(), postcard::to_stdvec(expected).unwrap());
        value.encode(&mut bytes);
        assert!(bytes == expected && postcard::to_stdvec(value).unwrap() == expected);
        assert!(
            Value::decode(&bytes).as_ref() == Some(value)
                && postcard::from_bytes(&bytes).as_ref() == Ok(value)
        );
        assert_eq!(Value::decode(&bytes[..bytes.len() - 1]), None);
    }

    proptest! {
        #[test]
        fn pages_and_nodes_are_spliced_and_stored_as_vectors_of_entries_would_be(
            splices in prop::collection::vec(
                (any::<prop::sample::Index>(), 0..3_usize, prop::option::weighted(0.9, entry()), prop::collection::vec(node_entry(), 0..4)),
                1..30,
            ),
            seed in prop::option::of(prop_oneof![Just(0), any::<u64>()]),
        ) {
            let (mut page, mut fields, mut node, mut items) = (Page::default(), Vec::new(), Node::new(200, []), Vec::new());
            for (at, count, field, new_items) in splices {
                let places = |len: usize, count| at.index(len + 1)..len.min(at.index(len + 1) + count);
                let borrowed = field.as_ref().map(|it| Entry { cursor: it.cursor, field: it.field.map(Text) });
                page.splice(places(fields.len(), count / 2), borrowed);
                fields.splice(places(fields.len(), count / 2), field);
                node.splice(places(items.len(), count), new_items.iter().map(NodeEntry::borrowed));
                items.splice(places(items.len(), count), new_items);
                assert_is_as_postcard(&Value::Page(page.clone().into()), &(PAGE, &fields));
                assert_is_as_postcard(&Value::Node(node.clone().into()), &(NODE, 200_u8, &items));
            }
            let table = Table { fields: 1, bytes: 2, bytes_in_pages: 3, pages: 4, spread: Spread { pages_by_size: vec![5, 6], seed: seed.map(Into::into) }, inline: page.into() };
            let slots = Slots { total: 7, free: 8, first_free: Some(9) };
            let header = Collection { value_type: ValueType::SortedSet, table, root: node.into(), slots };
            for value in [Value::Collection(header.into()), Value::String("text".into()), Value::FreeSlot(Some(1))] {
                assert_is_as_postcard(&value, &value);
            }
        }
    }
}
