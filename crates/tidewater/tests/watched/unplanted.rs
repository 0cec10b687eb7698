//! Notices the panics of this process that no test has planted, even if they are caught.

use std::sync::Once;

/// From now on, calls `note` on the thread of each panic that is outside the tests' own files.
pub fn on_panic(note: fn(String)) {
    static HOOKED: Once = Once::new();
    HOOKED.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            if !panic.location().is_some_and(|it| it.file().contains("/tests/")) {
                note(panic.to_string());
            }
            report(panic);
        }));
    });
}
