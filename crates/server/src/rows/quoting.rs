//! Users' text in a message. Whoever wrote an event chose that text, so it must not reach a terminal or a shell as it is.

use std::fmt::Write;

/// How much of a text a message shows.
const EXCERPT_BYTES: usize = 60;
/// How much of one a piece of advice has. No id is longer.
const ADVISED_BYTES: usize = 512;

/// The start of a `text`, to stand between backticks.
pub fn excerpt(text: &[u8]) -> String {
    let more = if text.len() > EXCERPT_BYTES { "…" } else { "" };
    printable(&String::from_utf8_lossy(&text[..text.len().min(EXCERPT_BYTES)])) + more
}

/// All of a `text`, with an escape for each character that is invisible, or that would end its backticks.
pub fn printable(text: &str) -> String {
    escaped(text, is_harmless)
}

/// A whole message with no invisible character. A job's own may quote a cell as it is.
pub(super) fn visible(message: &str) -> String {
    escaped(message, |it| it == '`' || is_harmless(it))
}

fn escaped(text: &str, is_kept: impl Fn(char) -> bool) -> String {
    let mut shown = String::new();
    for character in text.chars() {
        match is_kept(character) {
            true => shown.push(character),
            false => shown.extend(character.escape_unicode()),
        }
    }
    shown
}

/// A `text` as one word of a shell, which does nothing but spell it.
pub fn shell_word(text: &[u8]) -> String {
    let text = &text[..text.len().min(ADVISED_BYTES)];
    if let Ok(text) = str::from_utf8(text)
        && text.chars().all(|it| is_harmless(it) && it != '\'')
    {
        return format!("'{text}'");
    }
    // With no quote inside, even a shell that lacks `$'…'` finds only one word.
    let mut word = "$'".to_owned();
    for &byte in text {
        match byte.is_ascii_alphanumeric() || b" .:_-".contains(&byte) {
            true => word.push(byte.into()),
            false => write!(word, "\\x{byte:02x}").expect("a string takes any text"),
        }
    }
    word + "'"
}

/// The same for a column's `name`, which seldom needs quotes.
pub fn shell_name(name: &str) -> String {
    let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || b"._-".contains(&it));
    if is_plain && !name.is_empty() && name.len() <= ADVISED_BYTES {
        return name.into();
    }
    shell_word(name.as_bytes())
}

fn is_harmless(character: char) -> bool {
    "\\'\"".contains(character) || character != '`' && character.escape_debug().len() == 1
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_shell_reads_advice_as_just_its_text_and_no_message_has_an_escape() {
        for text in
            ["x';echo hello;'\x1b[2J", "`id` $(id) \\N \"", "a\nb\u{202e}é", "*", "-", "a b"]
        {
            for word in [shell_word(text.as_bytes()), shell_name(text)] {
                let line = format!("printf %s {word}");
                let read = Command::new("bash").args(["-c", &line]).output().unwrap();
                assert_eq!(read.stdout, text.as_bytes(), "{word}");
                let shown = word + &excerpt(text.as_bytes());
                assert!(!shown.contains(['\x1b', '\n', '`', '\u{202e}']), "{shown}");
            }
        }
    }
}
