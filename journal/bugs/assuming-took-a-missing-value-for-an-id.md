# `assuming` took a missing value for an id

**Fixed.**

**How it showed.** An independent check of clients' records found it. Two assumed payments with `device:null` put a
clean customer in a fraudster's ring.

**Cause.** A look-up checked only an id's form.

**Fix.** Assumed ids pass the inputs' judge, and a look-up takes `allow_ids`.

**Test.** `test_assuming_judges_its_ids_as_an_input_does`.
