# A backlog's look-ups are gone one epoch early

**Fixed.**

Three epochs were announced together after a pause. Once 20 more had been announced, the last of the three could still
be read, as promised, but the other two got `410`.

The horizon was the *last* epoch announced while a certain epoch was open. It is now the first of them, or if there was
none, the epoch that was then the latest.

The unit test `a_backlog_ages_only_from_its_announcement…` had pinned the wrong epoch, and now asks for the promised
one. It costs a backlog's history being kept for one more epoch.
