//! Opens the data folders of the released `cycles`, which had `integrate` and `differentiate`. A new job
//! needs none of this.

use tidewater::{Scope, predecessor};

pub fn take_over(scope: &Scope) {
    predecessor::input("payments", &predecessor::drain::<(u64, u64), i64>(scope, "links"));
    let rows = predecessor::drain::<(u64, u64), ()>(scope, "cycles");
    predecessor::output("cycles", &rows.map(|(row, ())| (row, 1)));
    // These were always empty, but checkpoints name them.
    for state in ["upstream", "downstream", "marks", "payers", "payees"] {
        scope.keyed::<u64, ()>(state);
    }
}
