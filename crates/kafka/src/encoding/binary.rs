//! Encodings that are recognized by their first bytes.

use super::unreadable::Unreadable;

/// The text in `value`, without a schema registry's prefix.
pub fn unwrap(value: &[u8]) -> Result<&[u8], Unreadable> {
    let is_json = |rest: &[u8]| {
        str::from_utf8(rest)
            .is_ok_and(|it| it.trim_start_matches('\u{feff}').trim_start().starts_with('{'))
    };
    Err(Unreadable(match value {
        // A zero, and then the schema's id in four bytes.
        [0, _, _, _, _, rest @ ..] if is_json(rest) => return Ok(rest),
        [0, 0, _, _, _, _, ..] => {
            "Avro or Protobuf with a schema registry's prefix (for Avro, give --schema-registry)"
        }
        [3, 0 | 5, rest @ ..] if rest.len() > 16 => "in the format of the AWS Glue schema registry",
        [b'O', b'b', b'j', 1, ..] | [0xc3, 1, ..] => "Avro",
        [0xff, 0xfe, _, 0, ..]
        | [0xfe, 0xff, 0, _, ..]
        | [b' '..=b'~', 0, b'\n'..=b'~', 0, ..]
        | [0, b' '..=b'~', 0, b'\n'..=b'~', ..] => "UTF-16 text",
        [0x1f, 0x8b, 8, ..] => "a value that its producer compressed with gzip",
        [0x28, 0xb5, 0x2f, 0xfd, ..] => "a value that its producer compressed with zstd",
        [0x78, 0x01 | 0x5e | 0x9c | 0xda, ..] if str::from_utf8(value).is_err() => {
            "a value that its producer compressed with zlib"
        }
        [0x04, 0x22, 0x4d, 0x18, ..] => "a value that its producer compressed with LZ4",
        // A small map, and then a short key.
        [0x81..=0x8f, 0xa1..=0xbf, b'A'..=b'z', ..] => "MessagePack",
        [0xa1..=0xb7 | 0xbf, 0x61..=0x77, b'A'..=b'z', ..] => "CBOR",
        // Field 1, as a number, as eight bytes, or as a short string that field 2 follows.
        [0x08, _, _, _, ..] | [0x09, _, _, _, _, _, _, _, _, 0x11, ..] => "Protobuf",
        [0x0a, length, rest @ ..] if rest.get(usize::from(*length)) == Some(&0x12) => "Protobuf",
        _ => return Ok(value),
    }))
}
