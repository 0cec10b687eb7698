# An ordinary row passed for a second header

**Fixed.**

**How it showed.** An independent test of the clients found it. `7,card` under `card,type` was refused, and no option
helped.

**Cause.** It was enough that some cell had each wanted name.

**Fix.** A wanted cell must also hold one of the header's names.

**Test.** `test_a_row_that_has_its_columns_names_is_no_second_header`.
