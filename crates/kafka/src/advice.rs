//! What a stop tells the operator to do.

/// How to go on with a topic whose offsets mean other records. Under a new name, keyed rows could not replace the old.
pub fn with_other_records(is_keyed: bool) -> String {
    match is_keyed {
        true => START_AFRESH.into(),
        false => format!(
            "if no record that is now in it was ever applied, give a new --name, and otherwise {START_AFRESH}"
        ),
    }
}

/// The way on that is safe whatever has happened.
pub const START_AFRESH: &str = "feed a new cluster, with a new --name (see docs/kafka.md)";
