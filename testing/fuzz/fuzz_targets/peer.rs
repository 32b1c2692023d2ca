//! Whatever bytes come from a peer, decoding them must not panic, hang or take more memory than they warrant, and a
//! message that is accepted must mean the same once it has been encoded again.

#![no_main]

use skein_protocol::Message;

libfuzzer_sys::fuzz_target!(|frame: &[u8]| {
    // A frame holds messages back to back.
    let mut rest = frame;
    while let Ok((message, after)) = postcard::take_from_bytes::<Message>(rest) {
        let encoded = postcard::to_stdvec(&message).expect("what was decoded can be encoded");
        assert!(encoded.len() <= rest.len() - after.len(), "{message:?} grew out of nothing");
        assert_eq!(postcard::from_bytes(&encoded), Ok(message));
        rest = after;
    }
});
