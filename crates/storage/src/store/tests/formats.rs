//! The encodings of what the store saves and sends. See `skein-golden`.

use skein_data::{Timestamp, ValueType};

use super::*;
use crate::store::repair::{Reply, Request};

#[test]
fn manifests_and_repairs_are_encoded_as_their_golden_files_say() {
    let formats = skein_golden::Formats::default().stored::<manifest::SavedManifest>();
    formats.sent::<Request>().sent::<Reply>().only_of_crate("storage").check("tests/golden/store");
}

#[test]
fn a_record_is_its_deadline_its_version_and_its_value() {
    let version = Version { latest: Timestamp { counter: 5, shard: 6 }, adds: 7 };
    let record = Record { value: Value::String("v".into()), version, deadline_ms: Some(4) };
    let (mut bytes, folder) = (Vec::new(), PathBuf::new());
    encoding::encode_record(&record, &mut bytes);
    assert_eq!(bytes, b"\x01\x04\x05\x06\x07\0\x01v");
    assert_eq!(encoding::decode_record(&bytes, &folder).unwrap(), Some(record));
    assert_eq!(
        (encoding::deadline_ms(&bytes), encoding::kind(&bytes, &folder).unwrap()),
        (4, ValueType::String)
    );
}
