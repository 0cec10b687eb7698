# Python failed on a page of more than a megabyte

**Fixed.** `alerts`, `lookup` and `links` gave each reply to Arrow's reader of JSON as one document. Recent versions of
pyarrow refuse a large one with `CAPACITY`, whatever the block size. A follower of alerts could never pass such an
epoch.

The standard library now parses the reply. The test is `test_pages_of_several_megabytes_are_read`.
