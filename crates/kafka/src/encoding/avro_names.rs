//! Java writes schemas whose names break Avro's rules, and the library refuses those. So it is given other names.

use std::borrow::Cow;
use std::collections::HashSet;
use std::fmt::Write;

use serde_json::Value;

/// The rest of such a name is its bytes in hexadecimal.
const ESCAPED: &str = "x_x";
const PRIMITIVES: [&str; 8] =
    ["null", "boolean", "int", "long", "float", "double", "bytes", "string"];

/// The full names of the types so far.
#[derive(Default)]
pub struct Names(HashSet<String>);

impl Names {
    /// Rewrites a `schema` that lies in this `namespace`, and leaves out what no reader needs.
    pub fn escape(&mut self, schema: &mut Value, namespace: &str) {
        let parts = match schema {
            Value::String(name) if !PRIMITIVES.contains(&&**name) => {
                let full = qualified(name, namespace);
                *name = escaped(if self.0.contains(&full) { &full } else { name });
                return;
            }
            Value::Array(choices) => {
                return choices.iter_mut().for_each(|it| self.escape(it, namespace));
            }
            Value::Object(parts) => parts,
            _ => return,
        };
        let own = parts.remove("namespace");
        let mut namespace = own.as_ref().and_then(Value::as_str).unwrap_or(namespace).to_owned();
        parts.retain(|name, _| !["doc", "aliases"].contains(&&**name));
        match parts.get("type").and_then(Value::as_str) {
            Some(kind @ ("record" | "error" | "enum" | "fixed")) => {
                if kind == "error" {
                    parts["type"] = "record".into();
                }
                if let Some(Value::String(name)) = parts.get_mut("name") {
                    let full = qualified(name, &namespace);
                    namespace = full.rsplit_once('.').unwrap_or_default().0.into();
                    *name = escaped(&full);
                    self.0.insert(full);
                }
            }
            Some("array" | "map") => {}
            _ => parts.get_mut("type").into_iter().for_each(|it| self.escape(it, &namespace)),
        }
        for (name, part) in parts {
            match (&**name, part) {
                ("items" | "values", part) => self.escape(part, &namespace),
                ("symbols", Value::Array(symbols)) => symbols.iter_mut().for_each(escape_text),
                ("fields", Value::Array(fields)) => {
                    for field in fields.iter_mut().filter_map(Value::as_object_mut) {
                        field.retain(|name, _| !["doc", "aliases", "order"].contains(&&**name));
                        field.get_mut("name").into_iter().for_each(escape_text);
                        field
                            .get_mut("type")
                            .into_iter()
                            .for_each(|it| self.escape(it, &namespace));
                    }
                }
                _ => {}
            }
        }
    }
}

fn qualified(name: &str, namespace: &str) -> String {
    if name.contains('.') || namespace.is_empty() {
        name.into()
    } else {
        format!("{namespace}.{name}")
    }
}

fn escape_text(name: &mut Value) {
    if let Value::String(name) = name {
        *name = escaped(name);
    }
}

fn escaped(name: &str) -> String {
    let is_plain = name.starts_with(|it: char| it.is_ascii_alphabetic() || it == '_')
        && name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_');
    if is_plain && !name.starts_with(ESCAPED) {
        return name.into();
    }
    name.bytes().fold(ESCAPED.into(), |mut text, it| {
        write!(text, "{it:02x}").expect("a string has room");
        text
    })
}

pub fn unescaped(name: &str) -> Cow<'_, str> {
    let Some(digits) = name.strip_prefix(ESCAPED) else { return name.into() };
    let byte = |at| u8::from_str_radix(digits.get(at..at + 2)?, 16).ok();
    let bytes = Vec::from_iter((0..digits.len()).step_by(2).filter_map(byte));
    String::from_utf8_lossy(&bytes).into_owned().into()
}
