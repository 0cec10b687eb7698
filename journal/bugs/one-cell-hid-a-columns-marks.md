# One cell hid its column's marks of deletion

**Fixed.**

**How it showed.** An independent test of the clients found it. With infinity in the live rows' `valid_to`, 50 of 50
ended rows of Parquet were linked. Python's dicts hid a `BIT(1)`, which drivers give as bytes.

**Cause.** A column that failed to become text was not judged, and Python showed bytes as empty.

**Fix.** Far times and dates are clamped, bytes stay bytes, and any other failure refuses the file. A byte of 0 or 1 is
that number.

**Test.** `test_no_cell_hides_the_marks_of_deletion_in_its_column`.
