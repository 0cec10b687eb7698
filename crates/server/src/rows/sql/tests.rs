use tidewater_ledger::Timestamp;

use super::*;
use crate::rows::edition::Edition;
use crate::rows::value::Value;

const NAMES: [&str; 8] = ["status", "cents", "from", "device.id", "ts", "is_test", "gone", "big"];

fn test(text: &str, row: [Value; 8]) -> Result<Option<bool>, Mismatch> {
    let place = |name: &str| NAMES.iter().position(|it| *it == name).unwrap();
    parse(text, Edition::Current, place).unwrap().test(&|column| row[column], Cells::Untyped)
}

fn untyped() -> [Value<'static>; 8] {
    ["ok", "250", "7", "d'1", "2026-03-01 13:00:00+01", "False", "", "9007199254740993"]
        .map(|it| if it.is_empty() { Value::Null } else { Value::Text(it.as_bytes()) })
}

#[test]
fn a_condition_answers_as_sql_does_whether_or_not_its_cells_have_types() {
    let mut typed = untyped();
    (typed[1], typed[2]) = (Value::Float(250.0), Value::Integer(7));
    typed[4] = Value::Time(Timestamp::not_before("2026-03-01T12:00:00Z").unwrap().into());
    (typed[5], typed[7]) = (Value::Integer(0), Value::Integer(9_007_199_254_740_993));
    for (text, expected) in [
        ("status = 'ok' and cents > 99.5", Some(true)),
        ("status != 'ok' OR 1000 <= cents", Some(false)),
        ("status = 'no' AND cents = 1 OR from = '7'", Some(true)),
        ("NOT status IN ('OK', 'okay') AND \"from\" < cents", Some(true)),
        ("device.id = 'd''1' AND cents NOT BETWEEN -5 AND 249", Some(true)),
        ("ts = '2026-03-01T12:00:00Z' AND ts > DATE '2026-03-01'", Some(true)),
        ("not is_test and is_test is not true and gone is not false", Some(true)),
        ("big = 9007199254740992", Some(false)),
        ("gone IS NULL AND status IS NOT NULL", Some(true)),
        ("NOT (gone = 1)", None),
        ("gone NOT IN (1, 2) AND cents = 250", None),
        ("gone = 1 AND cents = 0", Some(false)),
        ("gone = cents OR cents = 250", Some(true)),
    ] {
        assert_eq!(
            [test(text, untyped()), test(text, typed)],
            [Ok(expected), Ok(expected)],
            "{text}"
        );
    }
    assert!(matches!(
        test("status > 5", typed),
        Err(Mismatch { column: 0, wanted: "a number", .. })
    ));
}

#[test]
fn anything_else_is_refused_quickly_however_deep_it_is() {
    let deep = ["NOT (", "(", "NOT ", "- ", "a IN (", "a-", "a=", "a.", "a IS NULL "];
    let deep = deep.map(|it| it.repeat(4000 / it.len()) + "1");
    let wrong =
        ["", "a =", "a = NULL", "a = ''", "1 = 1", "a + 1 > 2", "lower(a) = 'b'", "a LIKE 'b%'"];
    let began = std::time::Instant::now();
    for text in deep.iter().map(String::as_str).chain(wrong).chain(["a = 1; b", "a = 'b", "a b"]) {
        assert!(parse(text, Edition::Current, |_| 0).is_err(), "{text}");
    }
    assert!(began.elapsed().as_secs() < 20);
    assert!(parse(&("a OR ".repeat(800) + "a"), Edition::Current, |_| 0).is_ok());
}

#[test]
fn a_quoted_text_is_compared_by_value_or_refused_if_its_columns_type_would_matter() {
    let text = |it: &'static str| Value::Text(it.as_bytes());
    for (condition, cell, expected) in [
        ("status = '5'", Value::Float(5.0), Some(true)),
        ("status = '007'", Value::Integer(7), Some(true)),
        ("status = '5'", text("50"), Some(false)),
        ("status = '5'", text("5.0"), None),
        ("status = '00'", text("0"), None),
        ("status = TEXT '00'", text("0"), Some(false)),
        ("status = 'true'", text("t"), None),
        ("status > 't'", text("true"), None),
        ("status = 'F'", text("f"), Some(false)),
        ("status < 'm'", text("anna"), Some(true)),
        ("status < 'm'", text("711"), Some(true)),
        ("status < '1,000'", text("12"), None),
        ("status < 'today'", text("2026-03-01"), None),
        ("status = '01/03/26'", text("2026-03-01"), None),
        ("status < '2026-03'", text("2026-02-01"), None),
        ("status < '2026-3-1 9:05'", text("2026-03-01 10:04:59.999999999+01"), Some(true)),
        ("status > '9999-12-31'", text("infinity"), Some(true)),
    ] {
        assert_eq!(test(condition, [cell; 8]).ok().flatten(), expected, "{condition} with {cell}");
    }
}
