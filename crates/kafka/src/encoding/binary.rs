//! Finds the text in a record's value. Whatever is not text is refused, since some binary encodings can pass for CSV.

use crate::faults::Unreadable;

/// The text in `value`, without a schema registry's prefix. Before `is_exact`, a round had a looser test.
pub fn text_in(value: &[u8], is_exact: bool) -> Result<&str, Unreadable> {
    let is_json = |it: &&str| it.trim_start_matches('\u{feff}').trim_start().starts_with('{');
    // A zero, and then the schema's id in four bytes.
    if let [0, _, _, _, _, rest @ ..] = value
        && let Some(json) = str::from_utf8(rest).ok().filter(is_json)
    {
        return Ok(json);
    }
    let is_control = |it: &u8| *it < b' ' && !b"\t\r\n".contains(it);
    let is_binary = match is_exact {
        true => value.iter().fold(false, |any, it| any | is_control(it)),
        false => was_binary(value),
    };
    str::from_utf8(value).ok().filter(|_| !is_binary).ok_or(Unreadable(
        "not plain UTF-8 text, and the only binary encoding that the connector reads is Avro after a schema's id, with --schema-registry",
    ))
}

/// The beginnings of UTF-8 that gave no row in the earlier formats.
fn was_binary(value: &[u8]) -> bool {
    match value {
        [3, 0 | 5, rest @ ..] => rest.len() > 16,
        [0x0a, length, rest @ ..] => rest.get(usize::from(*length)) == Some(&0x12),
        [0, 0, _, _, _, _, ..]
        | [b'O', b'b', b'j', 1, ..]
        | [b' '..=b'~', 0, b'\n'..=b'~', 0, ..]
        | [0, b' '..=b'~', 0, b'\n'..=b'~', ..]
        | [0x04, 0x22, 0x4d, 0x18, ..]
        | [0x08, _, _, _, ..]
        | [0x09, _, _, _, _, _, _, _, _, 0x11, ..] => true,
        _ => false,
    }
}
