# A misspelt field of JSON events lost links

**Fixed.**

**How it showed.** Over HTTP and in Python's dicts, a misspelt field counted as a missing id, unless it was its link's
first. Only the reply's counts showed it.

**Fix.** Some event of the batch must have each field, as in `load` and the connector. `may_lack` names one that is
rare.

**Test.** `test_a_misspelt_field_of_json_is_refused_unless_it_is_said_to_be_rare`.
