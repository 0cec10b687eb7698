# A keyed folder put `day=10` before `day=9`

**Fixed.**

**How it showed.** The manual said so, and a review of the known faults counted it as a wrong answer. The older row won.

**Cause.** Files come in the order of their names' text.

**Fix.** If the order by numbers differs, `load` reads the files again, and refuses them if some key would end
otherwise. That also holds for the files of a shell's `*`. Refusing every such folder would refuse `data_0` to
`data_10`, as DuckDB writes any table.

**Cost.** One more pass, with about 100 bytes for each key, for such folders alone.

**Tests.** `test_keyed_files_are_refused_if_their_numbers_and_their_letters_disagree_about_a_key`.
