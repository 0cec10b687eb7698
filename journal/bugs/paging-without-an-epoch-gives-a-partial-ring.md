# Paging without an epoch gives part of a ring as the whole

**Fixed.** A request with `after` and no `epoch` gets `400`.

A page that named no epoch came from the latest. If an epoch was announced between two pages, a reader got three members
of six and then `next: null`. The API's page said to repeat the epoch, but nothing required it.

Both paged routes, for members and for links, share the check. `tidewater ring` and the Python client's `members` name
the first answer's epoch on every page. The console reads one page, and the Rust client has no paging of its own. So
none of them had the bug.

The test is `a_later_page_that_names_no_epoch_is_refused`.
