# An object in the wrong place passed for a null

**Fixed.**

**How it showed.** Two independent tests found it. With `device.id`, a `device` that was a string or a list linked
nothing. In Python, a dict met `IS NULL`.

**Cause.** Only the last part of a path was checked, and Python flattened a dict before a node saw it.

**Fix.** A parent must be an object or a null. Python keeps the shape of whatever the mapping names, and a node judges
it.

**Test.** `test_an_object_that_has_another_shape_is_no_missing_id`.
